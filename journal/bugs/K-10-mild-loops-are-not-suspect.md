# K-10 Mild multiplying loops are seldom `suspect` (open)

**Found by** a review of the recorded results.

**How it showed.** In `wrong-relay-mild`, seed 1, they are so in none of 630 site-seconds.

**Cause.** They disagree with their peers no more than honest sites can ([figures](../accusations.md)).

**What is left.** The work on [random rings](../random-rings.md) went to their ellipses. No new rule for the verdict was tried.

**Test.** `TestAMildLoopIsSuspectHalfOfTheTime` is marked as expected to fail.
