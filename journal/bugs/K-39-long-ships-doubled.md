# K-39 Long dark ships are doubled more often than they were (open)

**Found by** a review of the recorded results.

**How it showed.** `small+hulls+dark` once doubled 4.2% of them.

**What is left.** Not traced. On seeds 7001 to 7003, 18c5b366 doubles 12.8%. The first form of [T-125](T-125-passing-boat-is-a-part.md)'s fix had 13.6%, and the narrower one 13.1 to 13.3%.

**Test.** `TestFewLongDarkShipsAreDoubled` is marked as expected to fail.
