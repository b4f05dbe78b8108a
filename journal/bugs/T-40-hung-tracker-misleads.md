# T-40 A hung tracker could still mislead

**How it showed.** On coasts of `random`, each with a tracker that had hung and had been caught.

| seeds | what was shown | cause | fix |
| --- | --- | --- | --- |
| 32076, 32282 | its old tracks again, a kilometre out with a sigma of 14 m | After a break in its link, a repeated report lay where a neighbour's track was heading, and continued that. One such move cleared the site. | A report in just the place of its label's last one continues that strand (`followLabels`). |
| 33938, 34208 | a relay's copies of slow boats, 200 m out with a sigma of 11 m; an ANEES of 2.9 | A broadcast of 0.5 to 1.5 m/s was neither at rest nor stuck, so its copy was never widened. | It is widened by the way that it should have gone (`markIfCopyOf`). |
| 37624 | every broadcast 3 s out, for good; 95.6% inside | In the seconds before it was caught, the radar fell behind as if by a clock. Its only peer was corrected for that, and no witness was left to undo it. | A site that has stood still for longer than it has been known to pause is no witness (`Stalled`). |

**Cost.** None was seen on honest coasts. A site that repeats its positions between looks is no witness during its first pause.

**Tests.** `TestAHungTrackerStaysHungAcrossABreakInItsLink`, and seeds 33938 and 37624 in `TestAFaultThatFewOrNoVesselsWitnessIsCovered`.
