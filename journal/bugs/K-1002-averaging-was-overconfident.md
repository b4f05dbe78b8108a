# K-1002 Averaging was overconfident when honest radars shared noise (fixed)

**Found by** a scene of eight exact Kalman radars around a bay, with 60% of their noise in common, played through `fuse` and a running node.

**How it showed.** The finals had an ANEES of 1.07 to 1.14, where plain intersection of the same reports had 0.98 to 1.03.

**Cause.** [The cover of one common error](../averaging.md#covering-one-common-error) was given only to vessels with few feeds, or in a turn. Likeness is pooled over all of two sites' vessels, and each radar was the sharpest for different boats, so they seemed unlike.

**Fix.** Every track has the cover. `Policy.Alike` and the test of which tracks need it are deleted.

**Cost.** On the scoreboard, dark vessels' area in a strait grew by 5 to 7%, and that of the honest coasts by 0.5%. Their error grew by 0.2 to 0.4%.

**Tests changed.** `TestAveragingBuysAccuracyWithArea` now asks for the cover too. Three limits on area rose, each by the factor that this fix alone costs in its test:

| test | area without the fix; with it | limit before; now |
| --- | --- | --- |
| `TestFusionComesNearTheLeastAreaAndStaysAboveTheFloor` | 1.240; 1.279 | 1.25; 1.289 |
| `TestHonestFixesAreNotTakenForALaggingLoops` | 1.180; 1.253 | 1.2; 1.274 |
| `TestAReceiverThatUnderstatesIsWidenedNoMoreThanItNeeds` | 1.293; 1.351 | 1.3; 1.358 |

**Test.** `TestRadarsAroundABayThatShareNoiseMakeNoTrackOverconfident`: an ANEES of 1.08 before, and 0.74 after. `TestAveragingIsHonestUnderPerfectCorrelation` holds every policy again.
