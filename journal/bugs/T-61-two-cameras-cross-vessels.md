# T-61 The finals of a busy coast with only two cameras are overconfident (open)

**How it shows.** `coastpic score --scenario random-honest --seeds 10235` has two honest cameras and 181 vessels.

| finals | c3c00e42 | now | the oracle |
| --- | --- | --- | --- |
| ANEES | 0.30 | **1.10**, and 1.71 without the extent | 0.58 |
| ANEES, worst stratum | 0.42 | 2.55 | |
| missed | 0.34% | 0.93% | |
| dark error in the strait, over the oracle's | 1.03 | 1.70 | |
| `ids`, the rate at which ids change | 0.4 | 5.2 | |

**Cause.** Not traced. The errors have grown, so a narrower ellipse is not all of it. b179e5f6 reads 0.32, and 315e44a0 reads 1.10.
Between them, 27cc7be6 deleted the cap on a bearing's weight and 374c8d1f the margins for discord. Those were part of [T-43](T-43-sources-of-different-vessels.md)'s fix, which this seed tested.

**Test.** `TestABusyCoastWhereBearingsCrossIsConsistent` is marked as expected to fail.
