# K-1021 The present waits for the past (open)

**Found by** a review of the guides, the journal and earlier runs.

**How it shows.** An overloaded sector that divides has no picture for 44 to 169 s. The cure for the brief's hot spot stops the picture. Added as a limit in 723efbf4.

**Test.** `checks/open/overload/K-1021.py`, marked.
