# T-11 Lively craft behind late links lay outside their ellipses

**How it showed.** With honest sites 6 to 8 s late and many weaving craft, revision 0 had 95% inside. An exact Kalman filter on lively craft read an ANEES of 3.9.

**Cause.** The process noise was fixed, though a report's covariance says how lively its tracker finds the vessel. And the time on the link did not count as time in which a turn went unseen.

**Fix.** The process noise is raised to what a filtered report implies, and the link's time counts. That gave 97.6% inside. A craft whose newest velocity is far from its mean one is weaving, and is now widened for going on so. That gave 98.7%.

**Cost.** Revision 0 of `lively-late` has 2.2 times the oracle's area, where it had 1.36. The oracle itself is overconfident there.

**Test.** `TestLivelyCraftBehindALateLinkAreInsideTheirEllipses` and `TestWeavingCraftBehindLateLinksLeaveTheCoastConsistent`.

**Between fixes.** Vessels of 7 m/s that turn by 4 degrees a second, with a fix every 30 s, still read 3.1, with 82% inside. A fix's silence was taken to mean a straight course,
which holds only for a ship's transponder, and only if no message is lost. A fix is now widened for such a turn once it is 8 s old, or 15 s if its receiver reckons it on.
That costs `patchy` under 0.01 of the oracle's area. The test is `TestAHardTurnBetweenFixesStaysInsideTheEllipse`.
