# K-1031 Late is taken for dead (open)

**Found by** a review of the guides, the journal and earlier runs.

**How it shows.** A recorder that is recalled before a fork gives up and is recalled again, about 30 times (dividing-in-place.md).

**Test.** None yet.
