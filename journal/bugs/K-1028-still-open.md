# K-1028 Late is taken for dead (open)

**Found by** a review of the guides, the journal and earlier runs.

**How it shows.** With one replica down and the rest late, consoles change node every 1.5 s (56,000 times in one run). A token with over 1,000 streams skips pictures for 30 s after a late step.

**Test.** None yet.
