# Honest radars were taken for loops

**Problem.** The headline is revision 0's error on dark vessels in a strait, over that of least-area intersection told the association. On eight straits of an independent generator, with honest sites, it had got worse. Each cell is the error, then the area. The last two were run only once the fix was done.

| 18c5b366 | 4f62cb78 | with the fix |
| --- | --- | --- |
| 0.815, 1.40 | 0.913, 2.18 | 0.818, 1.40 |
| 0.774, 1.14 | 0.979, 1.80 | 0.776, 1.14 |
| 0.761, 1.14 | 0.803, 1.27 | 0.768, 1.15 |
| 0.773, 1.21 | 0.795, 1.33 | 0.775, 1.21 |
| 0.808, 1.13 | 0.885, 1.46 | 0.808, 1.13 |
| 0.837, 1.23 | 0.925, 1.57 | 0.848, 1.24 |
| 0.840, 1.17 | 0.906, 1.67 | 0.844, 1.19 |
| 0.891, 1.16 | 0.918, 1.51 | 0.895, 1.18 |

**Cause.** Some trackers keep an acceleration, which the format cannot carry. Our simulator's had four states, and so never showed this.

1. [The test of circulation](circulation.md) took a residual that lasts for old news. An unsent acceleration lasts too, so such radars got up to 15 times their variance. That alone took the second strait from 0.775 to 1.017.
2. `shareLag` gave a loop's lag to any site that seems a blend, as these do. That cost the sixth strait 0.05.

**Fix.** Lasting counts only if the site's slips exceed 0.65 of its corrections, or it is distrusted. A sound filter's are about half. A lively site that passes that test, and is unlike every lagging source, shares no lag. No state is added.

| check | 4f62cb78 | with the fix |
| --- | --- | --- |
| six radars, three of them with six states: error; area | 1.06; 2.46 | 0.82; 1.70 |
| 60 independent loops: overconfident; honest but too wide | 0; 14 | 0; 12 |
| 60 with trackers of six states | 0; 16 | 0; 12 |
| 400 fresh multiplying rings: failures | 2 | the same 2 |
| 24 independent random coasts: overconfident | 0 | 1 |

That last coast has a turned radar, and 96.7% inside its 99% ellipses, as with 18c5b366. The false widening had hidden it.

**What failed.** To drop the test of lasting fails rings 91, 650, 3152 and 7144. Slips alone fail ring 91. To excuse residuals that push the velocity on mends the first four straits, but not the six radars.

**Left, and not traced.** Warnings on dark tracks are 1 to 5%, and were under 1% at 18c5b366.

**Tests.** `TestRadarsThatKeepAnAccelerationAreNotTakenForALoop`, and `TestOnlyALivelySiteThatDoesNotSlipAndIsUnlikeALoopEscapesItsLag`.
The second calls `shareLag` itself. In 20 scenes of a multiplying ring beside such radars the rule changed only two, by up to half the area, since other widening mostly outweighs it.
