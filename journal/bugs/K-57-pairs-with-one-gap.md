# K-57 Pairs that all keep one gap are shown as one (open)

**Found by** a review of the recorded results.

**How it showed.** Two radars each see one boat of six pairs, 150 m apart.

**Cause.** Six boats and a shifted radar give the same reports, and are taken to be likelier. No fix was tried.

**Test.** `TestPairsThatKeepOneGapAndAreEachSeenByOneRadarAreAllShown` is marked as expected to fail.
