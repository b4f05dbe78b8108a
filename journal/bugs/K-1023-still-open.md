# K-1023 The present waits for the past (open)

**Found by** a review of the guides, the journal and earlier runs.

**How it shows.** A sector that is short of cores for three minutes is late for its whole backlog, and with one replica up its verdicts stop.

Since [P-1002](P-1002-pictures-stop-after-overload.md) and [P-1001](P-1001-recalled-recorder-stops-judging.md), the pictures wait only once the finals are four minutes behind, and the verdicts go on.

**Test.** `checks/open/overload/K-1023.py`, marked.
