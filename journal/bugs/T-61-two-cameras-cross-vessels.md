# T-61 The finals of a busy coast with only two cameras are overconfident (fixed)

**How it shows.** `coastpic score --scenario random-honest --seeds 10235` has two honest cameras and 181 vessels.

| finals | c3c00e42 | without the cap | the oracle |
| --- | --- | --- | --- |
| ANEES | 0.30 | **1.10**, and 1.71 without the extent | 0.58 |
| ANEES, worst stratum | 0.42 | 2.55 | |
| missed | 0.34% | 0.93% | |
| dark error in the strait, over the oracle's | 1.03 | 1.70 | |
| `ids`, the rate at which ids change | 0.4 | 5.2 | |

**Cause.** 27cc7be6 deleted the cap on a bearing's weight, which was part of [T-43](T-43-sources-of-different-vessels.md)'s fix. Where bearings of two vessels are fused,
the track lies by the sharper one's vessel. The vaguer could have over half of the weight, so the sources named the other vessel, and the scorer goes by those.

**Fix.** The cap is back. These finals are by the scorer that still had [its second step of matching](../two-sided-trial.md), which read 0.97 for 1.10. With the cap, both scorers read the same.

| | without the cap | with it |
| --- | --- | --- |
| ANEES; without the extent; worst stratum | 0.97; 1.55; 2.09 | 0.35; 0.63; 0.43 |
| missed | 0.93% | 0.76% |
| area over the oracle's | 5.10 | 5.08 |

**What is left.** The cap moves no track: it changes which vessel the weights name. Bearings of different vessels are still fused where they cross and move alike.
The finals have 0.32% outside the ellipse, and 0.00% outside `bound_m`. Of the 0.76% that are missed, 0.51 are sound tracks listed with `part_of`, and only 0.04 are crossed.

**Tests.** `TestABusyCoastWhereBearingsCrossIsConsistent` and `TestABearingDoesNotOutweighTheEchoThatPlacesItsVessel`.
