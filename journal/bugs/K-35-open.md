# K-35 While finals catch up, late reports bring no revision (open)

**Found by** the checker, and recorded in [present first](../present-first.md).

**Cause.** A sector cuts no revisions in between while its live steps overtake, since they could not be replayed without the reports that have closed.

**Tried.** To cut them all the same takes one line, and the marked test then passes. It was not kept. A revision takes the last report of a label that has no open one from the final that its step read (`lookUp`, in `tracking/step.go`).
Meanwhile that final is up to three minutes old. So by the code, a revision could lose or misplace a vessel that seldom reports, which revision 0 had right. The live memory would have to keep those reports too.

**Test.** `TestALateReportBringsARevisionWhileFinalsCatchUp`, marked.
