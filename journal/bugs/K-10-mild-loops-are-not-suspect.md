# K-10 Mild multiplying loops are seldom `suspect` (now an error rate)

**Found by** a review of the recorded results.

**How it showed.** In `wrong-relay-mild`, seed 1, they are so in none of 630 site-seconds.

**Cause.** They disagree with their peers no more than honest sites can ([figures](../accusations.md)).

**Tried.** Two of its sites do slip too much at times, and unrelated sensors then clear them. Accusing every site whose [residuals swing](../circulation.md) caught neither: the plainer reads 0.1 to 0.4, as an honest relay of `patchy` can.
That rule, with no clearing by sites that slip themselves, accused 8.9% of the honest sites of `foreign-trackers`, for 1.1. Both were dropped. The picture's ANEES there is 0.36.

**Test.** `TestLoopsThatOvercountALittleLeaveTheBayConsistent` holds the picture. Row 4 of [the scoreboard](../scoreboard.md) holds the rate.
