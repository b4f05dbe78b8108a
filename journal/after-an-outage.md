# Where the seconds go after an outage

**Outcome.** In a storm of repeats, late scans go on only while no picture is due. Half the coast on two cores a node has pictures on time 12 to 15 s after its nodes start, where it took 23.
**The target of 10 s is missed.** Late scans get their verdicts about 8 s later than they did, and the finals still take a minute to catch up.

## The problem

One run of the full coast had late pictures for 30 s, where an earlier one had 7 to 9. We suspected a regression. There was little or none: in the same minutes, 18c5b366 took 20 s and 3,542 MiB, and 71de0af9 took 23 s and 2,470.

All runs here are `make/outages` with half the coast: 120 plain sites, 62,000 reports a second, and three nodes of two cores. Those used 1.3 to 1.5 cores before the outage, on a machine whose load average was 35 to 135.
We read each node's metrics every second, and profiled one. This is the foremost node after 35 s without power:

| seconds after the start, until | 71de0af9 | with the first three changes below |
| --- | --- | --- |
| the store is open, and the log has a leader | 1.5 | 1.4 |
| the snapshot is loaded | 4 | 3 |
| the log is read, and verdicts begin | 6 | 4.5 |
| the 6 or 7 s of steps from before the outage have run again | **16.5** | 9.5 |
| the steps of the gap have run | 18.5 | 11 |
| the live steps that fell due meanwhile have run | 25.5 | 15.5 |

Those first steps need about 5 core-seconds, and took 10 s of two cores. Hundreds of requests were logging 2 million late reports beside them, and Go shares the cores equally.

## What each change gains

Each row is one run, and has the changes of the rows above it.

| | pictures late for | acknowledgements | reports logged twice | peak MiB |
| --- | --- | --- | --- | --- |
| 71de0af9 | 23 s | 16 s | 454,000 | 2,470 |
| late scans yield to pictures, and no storm is read before the first verdict | 16 s | 26 s | 391,000 | 2,304 |
| while the steps catch up, 4,096 reports a core are on their way to a verdict, not 65,536 a node | 13 s | 23 s | 109,000 | 2,348 |
| the same, killed at a luckier moment between two snapshots | 12 s | 24 s | 105,000 | 2,299 |
| **as it is now:** the backlog goes before the outage's finals, and the live memory [audits the sites](lasting-overload.md) meanwhile | 15 s | 24 s | 144,000 | 2,491 |
| the same, at the luckier moment | 12 s | 19 s | 115,000 | 2,415 |

After a kill of 5 s, with our own client, pictures were late for 4 s, and all the nodes were ready after 16.
The first and fifth runs were 25 s longer, and the simulated sites send about 1,200 reports a second twice in any case.
The wide queue took a second to answer. Sites give up after two, and had often waited one already.
With the backlog before the finals, logging it took 8 s, not 10 to 12.

With the two outages of `make outages`, 15 s apart:

| after the second | first picture on time | last late picture | acknowledgements | peak MiB |
| --- | --- | --- | --- | --- |
| 71de0af9 | 17 s | 16 s | 10 s | 2,677 |
| late scans yield to their own node's replica | 16 s | 45 s | 54 s | 2,980 |
| **they yield to the foremost replica** | 3 s | 15 s, one second of it | 30 s | 2,743 |

A node that was still loading its snapshot had no picture due, so it flooded the survivor. Once it had steps to run, it took nothing, and left the survivor all the rest.

## A cliff between the bookmarks

A restart took a bookmark only if that followed the newest seal directly, or lay 30 s beyond it. With history 5 to 20 s late, none did, and a restart repeated up to 35 s of steps (`TestARestartTakesTheNewestBookmarkWhenHistoryIsOnlyOneStretchBehind`).
It now repeats at most 10. We found this by reading. It fits [run 180](promise-runs.md), in which a kill of 5 s cost 24, but we did not reproduce that run.

We first let a node take anybody's such bookmark. A test of [H-12](bugs/H-12-disputed-checkpoint.md) then failed, since two replicas took the state of a faulty third. So it takes only its own.

## One node that restarts

Two thirds of the coast kept two nodes at 1.5 of their two cores. The third was killed for 8 s, and was ready 15 s after its start. It took one snapshot, and no picture was late. That is one run.
Its sites and consoles had moved to the others, so it had 0.9 cores to spare. A node whose steps alone nearly fill its cores still gains only what is left over.

## What is left

- About 24 core-seconds come before the first timely picture: 4 to start, 5 to repeat steps, 2 for the gap, 3 for later live steps, 8 for the reports that still count, and 3 for the heads of repeats. Two cores give 20 in 10 s. Only cheaper code, or leaving out reports or seconds, can meet the target on such nodes.
- A fifth of the first 8 s went on `memclr` and `memmove`, probably the first touch of new memory in a virtual machine.
- The full coast and an outage of ten minutes were not run on real nodes with these changes. After ten minutes plain sites have so many scans that their connections are [parked](bugs/P-2-repeats.md), with their fresh scans, so the first pictures will not be whole.
