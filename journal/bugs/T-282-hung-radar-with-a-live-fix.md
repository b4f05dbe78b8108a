# T-282 A hung radar that passes on a live fix is not called hung

**Found by** an independent test of the fusion's fixes.

**How it showed.** Its vessels stayed for two minutes, and its water looked watched for good.

**Cause.** Any changed position is a sign of life, though a fix needs no working radar.

**What failed.** Once two of a site's tracks without an MMSI were stuck, those with one said nothing for it. The stuck tracks then went after 10 to 22 s, and `blind` was raised.
But a radar may give its own echoes an MMSI too. Working radars were called hung, which hid a ship in distress ([T-341](T-341.md)), so the rule was undone.

**Fix.** A second, milder verdict (`judgeEchoes`). A track counts as a fix only if it has a broadcast's status, heading or particulars, and no filter's covariance.
If every other track has stopped, and one under way has done so for 30 s and twice its last interval, the site is called hung. Only those stuck tracks are left out, so a wrong verdict hides nothing that moves or lies at rest.

**Cost.** A radar whose only echo sticks, while it passes on fixes, is called hung, as it would be without them.

**Tests.** `TestAHungRadarIsCalledSoThoughItPassesOnALiveFix`, and `TestASlowRadarThatRepeatsItsLooksBesideALiveFixHasNotHung`. Through `fuse`, neither of T-341's scenes hides a vessel.

**A bare MMSI.** If the stopped tracks have a filter's covariance, a track with an MMSI and none is not that filter's, and counts as a fix too. `TestAHungRadarIsCalledSoThoughItsLiveFixHasOnlyAnMMSI` shows it.
Through `fuse`, 24 hung radars of 24 raise `blind`, where none did. None of 48 working radars with two stuck echoes does, and no vessel is newly missed.

**Only sigmas** (`TestAHungRadarWithOnlySigmasIsCalledSoThoughItsLiveFixHasOnlyAnMMSI`). Two more things tell a bare fix from an echo with an MMSI. Any filter corrects a velocity the way that it corrects the place, while a fix's errors are apart (`steering`). And a repeated fix moves less often than the echoes did.
Of 625 random radars that hung, 610 are called so, where 443 were. No working radar is newly called hung, whether or not its dark tracks stick, and no vessel is newly missed.
Through `fuse`, two such radars raise `blind` after 59 s, where neither did.

We did not take every bare MMSI for a fix. A radar that is wrongly called hung vouches for no `lost` alert.

**What that left.** A bare fix that moves as often as the echoes, and never changes its velocity, shows neither sign. Corrections also need about eight looks to tell, and coarse rounding can blur them.

**Fixed by [two clocks](../two-clocks.md).** Such a radar *may have* hung: it raises `blind`, and its stuck tracks show their age. Nothing is left out for that.
`TestAHungRadarRaisesBlindWhateverFixesItPassesOn` holds that.
