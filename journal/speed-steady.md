# A sixth off the hard load, where we wanted half

**Outcome.** Under the hard load a node takes about a sixth less processor time than at 725d5d3, and 1.8 GiB where it took 2.3. On one machine it met every limit of that load in three runs of three.
**The limits on cost are missed:** the plain coast takes 0.72 to 0.89 of 901194a's cores (limit 0.6), and `fuse` 1.18 to 1.83 times its time (limit 1). The bottleneck is the two steps, which we could not make cheaper than the tracker's new rules made them dearer.

## The figures
Three versions in turn, on one machine of 32 AMD EPYC threads, with each node pinned to 4. Cells are seeds 4701, 4702 and 4703, for about 35 s after 20 s of warm-up. The hard load and the plain one ran at the same time, on a half of the machine each.
**There was no delay between the nodes, no TLS, and no cost for the network,** so this is kinder than separate machines. The runs were neither scored nor checked. f4794d2 also has that morning's changes to the tracker and to restarts.

| the hard load | limit | 901194a | 725d5d3 | f4794d2 |
| --- | --- | --- | --- | --- |
| cores of the three nodes | | 8.5, 9.0, 9.0 | 9.0, 8.3, 9.1 | 7.5, 7.8, 6.8 |
| picture p99, ms | 500 | 332, **511, 598** | 417, 408, 445 | 422, 426, 354 |
| worst revision, ms | 2000 | 1868, **2405, 2640** | **2234,** 1862, **2140** | 1763, 1829, 1678 |
| worst late scan, ms | 2000 | 1426, **2383, 3811** | 1934, 1779, **2035** | 1570, 1657, 1523 |
| worst final, s | 12 | 10.9, 11.1, 11.5 | 11.3, 10.9, 11.2 | 10.8, 10.9, 10.8 |
| acknowledgement p99, ms | 100 | **143, 213, 350** | 80, 67, 80 | 62, 59, 54 |
| peak MiB | 2048 | 1995, 1738, **2263** | **2258, 2220, 2389** | 1816, 1783, 1824 |

| the plain coast | limit | 901194a | 725d5d3 | f4794d2 |
| --- | --- | --- | --- | --- |
| cores of the three nodes | 0.6 of the first | 6.1, 6.3, 6.5 | **5.7, 5.2, 5.5** | **5.3, 5.6, 4.7** |
| picture p50, ms | | 152, 156, 166 | 273, 266, 276 | 270, 278, 251 |
| picture p99, ms | 500 | see below, 295, 348 | 402, 360, 402 | 344, 386, 308 |
| `fuse` of 40 s, core-seconds | the first's | 24.8, 21.4, 24.1 | **35.3, 36.0, 33.6** | **35.5, 39.1, 28.5** |

**On the second seed the plain coast and `fuse` were dearer than before,** and on the third a sixth cheaper. The machine's speed drifts by that much, so on those two we claim no gain. On our own machine one `fuse` read 1.8 times 901194a's.
The load counted up to 1.3% of 901194a's pictures as missed, a whole console at a time. That is probably the load's doing, [as before](speed-results.md).

One longer run of the hard load, 135 s of 1a13a1e on our own shared machine with seed 4711, had less slack: 1,935 MiB, and acknowledgements at 94 ms, while the load itself sent up to 48 ms late.
Pictures took 294 ms and the latest revision 1,615. It was scored, and met the limits on honesty. Its dark vessels' error (0.84) and late changes of id (0.53) missed theirs.

## The problem
Under [the hard load](../internal/trial/README.md), three virtual machines of 4 cores missed every limit, with no fault ([scheduler](scheduler.md#the-figures)). Only a third of the revisions reached their readers.
Those machines are about 1.3 times slower than ours, and their network takes three quarters of a core, mostly for the bytes that consoles read. So we aimed at half the processor time.

## Where a node's cores go
One node under the hard load, from 30 s of profile on each of three, on a shared machine. In the second column the parts that we had not touched ran 16% slower, so it understates the gain.

| | 725d5d3 | about 1d4252b |
| --- | --- | --- |
| the two steps | 0.38 | 0.39 |
| drawing: two whole pictures and some 17 revisions of a region, each second | 0.31 | 0.21 |
| the search for weights in those | 0.18 | 0.15 |
| their binary form, digest and JSON | 0.24 | 0.18 |
| collecting and allocating | 0.28 | 0.18 |
| history, with its checks and checkpoints | 0.24 | 0.26 |
| the log, the gateway, admission and HTTP | 0.21 | 0.22 |
| alerts, and all else | 0.08 | 0.11 |

**No function has over 4%.** Revisions were the one large part, a third of all with their JSON and garbage. History gained checkpoints meanwhile, for quicker restarts.

## What we kept

| change | what it did |
| --- | --- |
| A revision is drawn straight into its bytes, and its tracks are never kept (eb1b4a9) | a whole coast redrawn and sealed in 80 ms, where the drawing alone had taken 94 |
| One pass over a site's strands finds their earlier reports; the vessels near a region are found once for all nine revisions | these searches had been a quarter of drawing a revision |
| Weights and covariances are rounded to millionths, so that a number is written with one division | 16% fewer bytes of JSON. The scores are the same to three places |
| A stream gets a revision only if a site that sees its region has had a scan accepted for that second or before (de882fd) | 2 to 13% fewer revisions in the strait, by the seed. Any revision can still be fetched |
| The revision that first shows a late scan goes before the final step, and those that only carry one on are shed first | not measured apart |
| JSON is written into the room of JSON that has been sent; history's writer keeps its room and labels; a closed batch is let go at once | 480 MB of garbage a second became 320, and what is alive 1.36 GB became 1.07 |
| Full TLS records go out eight at a time (1d4252b) | 13% less for 2 MB over loopback, both ends together. It should count for more where each packet costs, but we have not measured that |
| The heap keeps to its budget with as little as 20% of room, and has more when less is alive | a run of 140 s peaked at 1,978 MiB with a budget of 1,650, so it is 1,550 |
| Radix sorts, and the processor's own prefetch instruction | 8% of a step |

**The prefetch** replaced sums of fields that meant nothing, which the compiler could have dropped at any release. We looked for a layout that needs neither, and found none: reports come site by site and are fused vessel by vessel,
so each must cross from one order to the other somewhere. It is ten lines of assembly for each of two processors, and nothing on others.

## What we tried, and dropped

| | result |
| --- | --- |
| **Reusing a track whose sources have not changed** since the revision before | We expected most. In the strait, on four seeds, 96 to 100% of tracks change in revisions 1 and 2, and 64 to 88% still in revision 5: a site that is always 5 s late changes five seconds with every scan. It would save under a third, and each revision would rest on the one before. Not built |
| Reusing the live step's weights | Not built. There a late site's report is stale and has little weight, so a revision would not gain from the very report that it is made for |
| **The search for weights in the plane,** with speeds projected out | The rounds are far cheaper, but the strait's error over the oracle's went from 0.81 to 0.87. With each report's own projection it was 0.85. A report's speed matters more to the position than we thought |
| Three or four rounds for the least area, in place of six | the same scores on average, but one random vessel in fifty was 1.32 times the least area, where the test allows 1.25 |
| Ending that search once it is within a fifth | about 2% of a node. Two sources then state 1.19 times the least area, too near the limit of 1.2. With a tolerance by the number of sources, `echo` read 1.196 for 1.187 |
| Profile-guided optimisation | about 5% of the tracker, within the noise, for a binary file in the repository |
| Smaller batches and flat rows for Parquet's writer | nothing. About a third of writing is the library's handling of each cell, and only a writer of our own would avoid that. History cannot be replaced, so we did not write one in a hurry |
| A `sync.Pool` for the buffers in which pictures are sealed | it lost them at each collection, and regrowing them was a tenth of all garbage |

**One writer of history was not built.** Two nodes of three would save about 0.15 of a core each. But the writer would send 13 MB/s more, beside the log, and on those machines we reckon a MB at 6 ms for each end.
The sum would fall a little, and the busiest node would be busier. A node that is short of cores already leaves its stretch to the leader.

## What we got wrong
- **Our benchmark of a step repeats one second,** on a processor with 260 MB of cache. It read 130 ms where a run through a recording takes 170.
- **Other work on the machine moves every figure by up to a third,** since cores are halves of real ones. A profile after our first two changes showed no gain at all. Compare only runs made in turn.
- The first radix sort could pass over a byte in which keys differed, and a small recording gave the same pictures all the same. Its own test caught it, but only after it had been on main for two minutes.

## What is left
The two steps are now the largest part, and are flat: some twenty passes over 130,000 sources, none over a tenth. To halve them a step would have to leave settled vessels out on most seconds,
which changes how quickly every stage notices trouble. That, and finals that only one replica draws, are the designs that could still meet the limits on cost.
