# S-232: After a division and an outage, a live revision listed a report that was not its label's newest

**Found by** simulated seed 75053, in about one run of four. It broke *each revision holds what was acknowledged*, a row of safety.

**How it showed.** A sector divides at second 60, and a majority is frozen from 67 to 95. Revisions that were cut at 96 listed a report of second 57, though the label's reports up to 64 were saved.

**Cause.** The fix of [S-101](S-101-belated-mail.md). It gives a live step the mail that a waiting final has just taken, which is of seconds that have closed.
A redraw searched the step's batches first, and the final memory only if they lacked the label. So a belated report hid the newer ones, which only the final memory had.

Our first guess was that the step after the gap left out what had been logged just before it. A trace of the redraw's inputs showed otherwise.

**Fix.** A redraw searches only the batches after its final.

**Tests.** `TestARedrawPrefersNoBelatedReportToANewerOne` fails without the fix. Seed 75053 passed 18 runs of 18 with it, and is no longer marked. The bug was never shown on separate processes.

**Cost.** None.
