# K-1050 The audit doubts honest sites (open)

**Found by** a review of the guides, the journal and earlier runs.

**How it shows.** Ellipses are too wide: 39 of 200 honest loops (so `loops.py` exits 1), and up to 11 times the oracle's on parts of `ocean`. Not traced.

**Test.** None yet.
