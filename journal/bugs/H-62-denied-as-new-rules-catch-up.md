# H-62 While new rules caught up, the last ten seconds were said not to be kept

**Found by** the [simulation](../cluster-simulation.md), seed 71052.

**How it showed.** The last replica of the old rules was stopped, and the new ones began at once. A request for the newest revision of a second 8 s old got 404.

**Cause.** A node turns "the newest" into the revision that it has last heard of. A new replica answers as soon as it has cut, but announces only once it is current.
In between, it was asked for a revision that only the old rules could make. The fix of [H-60](H-60-denied-after-an-upgrade.md) did not apply, since the question now named a revision.

**How it was traced.** A script with the run's timing got 404 for 46 ms, between a stretch of 503 and the stored revision 0. Our first scripts got none, and we wrongly took the gap to be under a millisecond.
They had sent no late reports, so the newest revision was 0, which is stored.

**Fix.** If the node chose the revision, and no replica has it, the answer is 503. Of 11 scripted upgrades at different instants, 3 had a 404 before, and none of 22 after.
We also wrote the other way, which asks history for the newest. By reading, a replay that stops at a waiting final could then give an older revision than was announced, so we dropped it.

**Cost.** None.

**Test.** `TestASecondIsNotDeniedBecauseItsNewestRevisionHasGone`.
