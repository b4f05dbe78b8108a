# K-1030 History answers wrongly, or not at all (open)

**Found by** a review of the guides, the journal and earlier runs.

**How it shows.** A question about a time over a day old takes minutes, with 503. Evidence of 105 s takes 26 s and 3.5 GiB. The logbook gives 503 for 8 s a million entries after a start.

**Test.** None yet.
