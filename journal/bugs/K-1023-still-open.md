# K-1023 The present waits for the past (open)

**Found by** a review of the guides, the journal and earlier runs.

**How it shows.** A sector that is short of cores for three minutes is late for its whole backlog, and with one replica up its verdicts stop.

**Test.** `checks/open/overload/K-1023.py`, marked.
