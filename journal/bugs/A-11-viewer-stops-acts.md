# A-11 One viewer could stop operators from acting

**How it showed.** A viewer asked for a track 1,289 times a second, and two acts of six got 503.

**Cause.** Each such read logged a tick of its own, one at a time, and acts waited in the same line.

**Fix.** All who wait share the next tick, and can give up. One that has begun is shared with nobody who came later.

**Cost.** None.

**Test.** `TestAViewerCannotStopOperatorsActing`, `TestReadersShareTheNextCrossingAndNeverOneThatHasBegun`.

**Attacked.** Reads that need no tick, but have long answers, could still take a node's cores. A-22 has the figures and the fix.
