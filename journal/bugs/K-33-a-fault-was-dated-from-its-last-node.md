# K-33: A fault of several nodes was dated from the last of them

**Found by** simulated seed 61078, in some runs only: r03 had no revision 0 of one second, "under division".

**Cause.** The checker's. All three nodes were told to stop just before that second's cut. The last can take 2 s to stop, and the fault was dated from then, so the gap seemed to come before it.

**Fix,** taken from 86153a0a. A fault has both times. It is blamed from the first, and known to leave no majority from the second.

**Test.** `TestAFaultBeginsWithItsFirstNodeAndHoldsFromItsLast`, and the seed.

**A seed still does not fix a run.** It fixes the load and the draws of faults. Go orders maps, `select` and the goroutines of one instant at random, and only a patched runtime could seed that.
So the seeds that CI runs are repeated instead: [promise-runs.md](../promise-runs.md) has the counts.
