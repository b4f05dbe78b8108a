# T-27 Some faults that few or no vessels witness are believed

**How it shows.** These are the misses of [the fresh random coasts](../random-coasts.md) that some tracker might have avoided.

| what | seeds of `random` | worst ANEES | what might mend it |
| --- | --- | --- | --- |
| A radar that nothing overlaps goes out of line while it runs. The jump earns a floor, but too small a one. | 20163, 20413 | 3.2 | Fit a distortion to the jump, and hold it as a doubt. |
| A clock is off by a few sigmas on one to four shared vessels. | 20244, 20352, 20408, 20412 | 9.0 | Pool the evidence for one distortion over time. Each look now pays for the choice of it afresh. |
| A loop multiplies on half a dozen vessels, or a lone camera understates on one. | 20149, 20162, 20229 | 2.3 | It was not traced. |

**Tried.** [T-17](T-17-misaligned-radar-on-a-quiet-coast.md)'s doubt finds an offset on one vessel only if that is several sigmas. Nothing else has been tried.

**Test.** `TestAFaultThatFewOrNoVesselsWitnessIsCovered`, which is marked as expected to fail.
