# K-35 While finals catch up, late reports bring no revision (open)

**Found by** the checker, and recorded in [present first](../present-first.md).

**Cause.** A sector cuts no revisions in between while its live steps overtake, since they could not be replayed without the reports that have closed.

**Tried.** Nothing yet.

**Test.** `TestALateReportBringsARevisionWhileFinalsCatchUp`, marked.
