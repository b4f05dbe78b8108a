# W-620 Collision alerts came late beside a multiplying loop

**Found by** an independent test of [T-44](T-44-slow-loop-with-names.md)'s last fix, which caused it. No earlier release had it.

**How it showed.** One honest radar held dark boats beside a ring of three. All 24 warnings fell from 42 to 49 s ahead, to 6 to 24.

**Cause.** That fix's lasting doubt widened velocities too. The sigma of a pass then exceeded 700 m, at which a pair counts as all but lost.

**Fix.** The lasting doubt widens only the position. Through `fuse`, all 24 come 42 to 49 s ahead.
144 new scenes of a radar that begins to follow have the same ANEES and share inside with and without this change. In four, only 96.6 to 98.5% are inside.

**Not tried.** To end the doubt once the radar has plainly led. T-44's radar has done so too.

**Cost.** A new follower's velocity is believed for some seconds, as before T-44's last fix.

**Test.** `TestAnHonestRadarBesideARingForeseesMostPasses`. Of its 800 tracks, all were too wide to foresee a pass. Now 21 are, and 1 is with no lasting doubt.

**Where the loop lags furthest,** the lasting doubt is 200 to 400 m. The audit also inflates the radar, as one word against another, and its velocity's sigma grows from 1 m/s to 6 to 9. Neither alone reaches 700 m, but their sum did.
The alert now holds the places and the motion to that limit apart (`pass.go`). No ellipse changed, and no pass that was raised is now spared.

| 96 passes beside a ring, through `fuse` | no ring | before | after |
| --- | --- | --- | --- |
| warned under 30 s ahead, or never | 0 | 16 | 13 |
| warned over 5 s later than with no ring | | 27 | 18 |

On two seeds of `drill --scenario loop-3-of-3+incidents`, 23 of 125 close passes are warned 30 s ahead, for 14. That costs 32 alerts of wider passes, for 28. `hull-spoofers+incidents` has one more alert in 1,006.
The test is `TestAPassIsForeseenUnlessItsPlacesOrItsVelocitiesAreAllButLost`.

**What failed.** To cap the lasting doubt at 100 m met the old marked test, but new followers were overconfident again: one had 93.5% inside, for 100. A cap of 150 m did neither well.
To keep a loop's members from outvoting the radar changed nothing, since it was not set aside as astray.

**What that left.** Four of the 96 have no alert at all. In one that we traced, the loop had left the radar's track, which became a guest of the loop's. The vessel is then drawn from the loop alone, with a sigma of 3 km.

**Fixed by [showing what a site is sure of](../never-hidden.md).** The limit of 700 m is gone. `TestEachCollisionThatAnHonestRadarSeesBesideARingAlertsInGoodTime` holds that.
