# Acknowledgements stalled while cores stood idle

**Outcome.** Go's scheduler made acknowledgements wait behind fusion. Three threads for each core took their p99 from 332 ms to 121.

*The figures here are of [the first version](README.md#the-first-version). The decision still stands.*

The baseline used a third of its cores, yet one acknowledgement in a hundred took 600 ms. We suspected the disk: the log's
syncs waiting behind the history's, or the log starting a new block.

## It was Go's scheduler

In 11 s of a loaded node's execution trace, no call to the disk took 40 ms. But twice a second, when revision 0 and the finals are cut, fusion
held all four threads for about 100 ms, and goroutines that were ready waited up to 57 ms each. A scan passes through a dozen
goroutines on three nodes, and all three nodes fuse at the same moment. Sorted by the tenth of the second in which they were sent, scans had a median
of 10 ms, but 81 ms just after x.1 and 83 ms just after x.5.

Go has no priorities. The kernel does prefer a thread that has just woken, so we gave it the choice: more threads than cores, with the
pools of workers still sized by the cores. One run each, on the machine of [speed-results.md](speed-results.md), at about `805be87`:

| threads on 4 cores | acknowledgement p99 | picture p99 | with JSON both ways |
| --- | --- | --- | --- |
| 4 | 332 ms | 339 ms | 373 and 466 ms |
| 6 | 232 ms | 313 ms | |
| **12** | 121 ms | 315 ms | 165 and 420 ms |
| 32 | 133 ms | 307 ms | |

We also found that consoles' requests went round the pools, so that all 16 regions could be fused at once. They now take turns
(`67acad8`). Our first version had JSON share those turns, and a test showed stalled computations then kept a peer's picture from its console (`3f8f000`).

Lowering the priority of fusion's threads was not tried: on a machine with other work, the picture would be the first to starve.

## The price

The collector takes a quarter of the threads, which is now three of the four cores while it marks. With cores to spare that only shortens it.
We have not measured whether it slows a node that has none.
