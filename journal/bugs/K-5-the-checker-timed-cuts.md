# K-5: The checker timed cuts by its own clock

**Found by** simulated seed 61016: live revisions listed an older report, though a newer one had been acknowledged.

**Cause.** The checker's. The trace has the clocks of n2 and n3 ahead from 12:00:09.5 to 12:00:11.3, and the first breach is the revision cut at 12:00:10.
The log keeps the time of most clocks, so it cut before the observer's second. A report in between was logged after the cut, and shown in the next revision.
No cluster can tell that most of its clocks are 400 ms fast.

**Fix,** taken from 86153a0a. A revision does not owe a report that is stamped after its cut. A new row of safety, *the log's clock is not ahead of most nodes'*,
fails on any stamp that is over 100 ms later than its answer, whether or not it meets a cut. It is excused only while most clocks were set that far ahead, and by 500 ms at most.
Plain slack of 500 ms was rejected: it would miss a log that one wrong clock had dragged ahead.

**Tests.** Seed 61016 fails before and passes after. `TestOnlyMostClocksTogetherCanCutAPictureEarly` shows on the nodes that no single clock does it. Five planted breaks fail the two rows.

**Cost.** None to the nodes.

**Still open.** With most clocks ahead, revision 0 does lack a report that was acknowledged before its second, and revision 1 has it. `TestNotEvenMostClocksCutAPictureEarly`, marked, holds the old rule.
