# T-47 What was left of a hung tracker's tracks was believed

**Found by** the developer who traced [the random coasts](../random-coasts.md).

| seed of `random` | how it showed | cause | fix |
| --- | --- | --- | --- |
| 50453 | 37 gross errors | A relay fused a hung track with another, or with a passing vessel's. That changed its velocity a little, and copies were known only by having just the same. | Where a relay's copy of a hung track is missing, its tracks that lie there and move alike are widened by the way that the hung one should have gone (`markBlends`). |
| 71302 | an ANEES of 3.9 | The coast's only receivers had always hung. Their slow boats were widened only once the site was called hung, after 75 scans. | They are widened from the first stuck scan of a tracker that has never moved (`hasNeverMoved`). |
| 71354 | 97.2% inside | A stuck track's sigma across its course was under a third of its lost way, which a ship that turns exceeds. | It is now 0.39 of that way, and its speed is doubted twice as fast. |

All three now keep the promise.

**Cost.** A vessel that only such a relay sees is hundreds of metres wide while it passes a hung track. Seed 50453 has 5% more area. Honest coasts are as they were.

**Tests.** `TestARelaysBlendOfAHungTrackIsWidened`, and seeds 71302 and 71354 in `TestAFaultThatFewOrNoVesselsWitnessIsCovered`.
