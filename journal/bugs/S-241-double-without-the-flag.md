# S-241 A vessel on a border can be in two regions without `border`

**Found by** an independent test of borders: for 10 live pictures, with no fault. One of 16 fresh scenes had it in 7 finals.

**Cause.** One sector joined a newcomer to an established track of its own, and the other showed it apart. The flag rests on claims, which are 13 s older than a live step.

**Tried.** To flag a live track in a neighbour's waters that lists an untitled id mended one scene of two. But it flagged vessels moored on the border for up to a minute, so it was taken out.

**Fix.** A track is flagged if one of its labels is the neighbour's [duty](../duties.md), or if it lies in the neighbour's waters with a label that nobody has claimed yet.

**Cost.** A vessel just over the border has `border` for 13 s after it gets a new label.

**Test.** Seed 89 of `TestNoVesselIsLeftToASectorThatHasItsIDOnAnother`. It was the only one of 120 with such a double. None of 160 has one now.
