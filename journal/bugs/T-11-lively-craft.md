# T-11 Lively craft behind late links lay outside their ellipses

**How it showed.** With honest sites 6 to 8 s late and many weaving craft, revision 0 had 95% inside. An exact Kalman filter on lively craft read an ANEES of 3.9.

**Cause.** The process noise was fixed, though a report's covariance says how lively its tracker finds the vessel. And the time on the link did not count as time in which a turn went unseen.

**Fix.** The process noise is raised to what a filtered report implies, and the link's time counts. That gave 97.6% inside. A craft whose newest velocity is far from its mean one is weaving, and is now widened for going on so. That gave 98.7%.

**Cost.** Revision 0 of `lively-late` has 2.2 times the oracle's area, where it had 1.36. The oracle itself is overconfident there.

**Test.** `TestLivelyCraftBehindALateLinkAreInsideTheirEllipses` and `TestWeavingCraftBehindLateLinksLeaveTheCoastConsistent`.

**Attacked.** Vessels of 7 m/s that turn by 4 degrees a second, heard only by a receiver, read 0.81 with a fix every 10 s. With one every 30 s they read 3.1, and 82% were inside: a turn between two such fixes is not covered.
