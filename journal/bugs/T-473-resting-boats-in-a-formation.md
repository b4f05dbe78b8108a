# T-473 Boats at rest and under way passed for one formation

**Found by** an independent test of [K-57](K-57-pairs-with-one-gap.md)'s fix, which caused it. No release had it.

**How it showed.** Six boats lay still and six made 3 m/s. One of two radars was 400 m out. All were doubled for a minute or more, on 7 seeds of 10.

**Cause.** The scatter of 2 m/s that is allowed for young tracks covered both groups.

**Fix.** They are no formation if a fifth of them, and at least two, make under a third of the common speed. Through `fuse`, all twelve are shown once, on six seeds of six.

**Cost.** A true formation with that many resting pairs of the same gap is joined, as before K-57's fix. Boats that are all under way within that scatter still count as one.

**Test.** `TestBoatsAtRestAndUnderWayAreNoFormationBetweenShiftedRadars`.
