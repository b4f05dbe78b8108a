# K-23, K-25 After repeated faults, the full coast's pictures do not come back (open)

**Found by** runs 153 and 159 of [the promises](../promise-runs.md).

**How it shows.** It showed again in every run of `make outages` for [K-24](K-24-an-outage-takes-a-nodes-memory.md): no picture was on time in the 100 s after the last outage.

**Cause.** In those runs it was processor time, as in [P-5](P-5-deadlines-need-cores.md). Pictures were already late before the first fault. The foremost replica never stood still, and the others leapt to its bookmarks.
Its live steps came within 2 to 25 s of the present. Then 30 s of overtaken finals had queued, those stopped giving way, and the pictures fell back by about a second each second.

**Tried.** The bounds of K-24, of which one keeps history's replay from beginning beside late steps. Pictures came no sooner.
Not tried: now that their reports wait on disk, overtaken finals could give way for longer. That favours the present, but saves no work.

**Tests.** `TestPicturesReturnAfterFaultsInQuickSuccession` (K-23) and `TestNoSecondIsSkippedFromAMinuteAfterTwoOutages` (K-25). Both are marked, and need `-full-load`.
