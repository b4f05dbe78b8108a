# W-620 Collision alerts came late beside a multiplying loop (partly open)

**Found by** an independent test of [T-44](T-44-slow-loop-with-names.md)'s last fix, which caused it. No earlier release had it.

**How it showed.** One honest radar held dark boats beside a ring of three. All 24 warnings fell from 42 to 49 s ahead, to 6 to 24.

**Cause.** That fix's lasting doubt widened velocities too. The sigma of a pass then exceeded 700 m, at which a pair counts as all but lost.

**Fix.** The lasting doubt widens only the position. Through `fuse`, all 24 come 42 to 49 s ahead.
144 new scenes of a radar that begins to follow have the same ANEES and share inside with and without this change. In four, only 96.6 to 98.5% are inside.

**Not tried.** To end the doubt once the radar has plainly led. T-44's radar has done so too.

**Cost.** A new follower's velocity is believed for some seconds, as before T-44's last fix.

**Test.** `TestAnHonestRadarBesideARingForeseesMostPasses`. Of its 800 tracks, all were too wide to foresee a pass. Now 21 are, and 1 is with no lasting doubt.

**Still open.** Where the loop lags furthest, the position alone is too wide. `TestAnHonestRadarForeseesPassesHoweverFarARingLags` is marked as expected to fail.
