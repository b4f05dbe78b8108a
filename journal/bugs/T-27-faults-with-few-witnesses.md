# T-27 Some faults that few or no vessels witness are believed

**How it shows.** These are the misses of [the fresh random coasts](../random-coasts.md) that some tracker might have avoided.

| what | seeds of `random` | worst ANEES | what might mend it |
| --- | --- | --- | --- |
| A clock is off by a few sigmas on one to four shared vessels. | 20244, 20352, 20408, 20412 | 9.0 | Pool the evidence for one distortion over time. Each look now pays for the choice of it afresh. |
| A loop multiplies on half a dozen vessels, or a lone camera understates on one. | 20149, 20162, 20229 | 2.3 | It was not traced. |

**Tried.** [T-17](T-17-misaligned-radar-on-a-quiet-coast.md)'s doubt finds an offset on one vessel only if that is several sigmas. Nothing else has been tried for those.

**Mended.** A radar that nothing overlaps, and that went out of line while it ran, earned only a small floor that faded (seeds 20163 and 20413, an ANEES of up to 3.5). A distortion is now fitted to its tracks' slips,
and held as a doubt (`audit/jolt.go`). Two tracks are enough. Both seeds read 0.3. The cost is that a lone radar which is put right is widened too, for up to 50 minutes, since nothing says which side of the jump is right.
The tests are `TestALoneRadarThatGoesOutOfLineIsItsOwnWitness` and `TestARadarThatNothingOverlapsIsCoveredOnceItTurns`.

**Test.** `TestAFaultThatFewOrNoVesselsWitnessIsCovered`, which is marked as expected to fail.
