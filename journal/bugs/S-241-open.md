# S-241 A vessel on a border can be in two regions without `border` (open)

**Found by** an independent test of borders: for 10 live pictures, with no fault. One of 16 fresh scenes had it in 7 finals.

**Cause.** One sector joined a newcomer to an established track of its own, and the other showed it apart. The flag rests on claims, which are 13 s older than a live step.

**Tried.** To flag a live track in a neighbour's waters that lists an untitled id mended one scene of two. But it flagged vessels moored on the border for up to a minute, so it was taken out.

**Test.** None yet.
