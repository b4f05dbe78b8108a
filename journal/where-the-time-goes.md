# Where the time goes

The job is a picture each second, so its time is from a second's end until a console has it. `bench --phases`, or `bench phases` on the logs of `--verbose` nodes, gives the phases.
A "machine" in these tables is a replica that computes. The system's counters give the rest.

## The question for separate machines

One machine of 32 cores cannot hold ten coasts, whose nodes alone should take about 40, and it gives all nodes one disk and one network.
So: do 64 cores on separate machines carry ten coasts from 1,000 site processes, where does each picture's time go, and does a cut of all their power lose anything?

## The limit

| | how it is counted | the coast, on 4 cores |
| --- | --- | --- |
| the wait for reports | by design | 100 ms |
| the record that cuts | one round trip of 2 ms, and one sync | 3 ms |
| the live step and its drawing | 122,000 reports, at the 250 ns that the arithmetic and memory traffic of each need | 8 ms |
| sending | 25 MB to 400 consoles, from three nodes at 10 Gbit/s | 7 ms |
| **the picture** | | **118 ms** |
| a node's cores | those steps twice, the log, history and streams, each at its floor | 0.12 |

## First table: a17a1ab5, on separate machines

Virtual machines of one kind of EPYC, with TLS. Their traffic goes through tunnels, which took 0.2 to 1 core of each. They are slower than the idle machine of [the other figures](rest.md#the-whole-system), and uneven: the host took half of n1's time.
One run of each, seed 71, seconds 60 to 110.

**The coast, on three nodes of 4 cores.** At the consoles the picture took **431 ms, and 1,144 ms for the slowest 1%:** 3.7 and 9.7 times the limit. The nodes took 3.06, 2.35 and 0.65 cores.

| ms after the second, until | half | 90% | the last | the last, slowest 1% | cores busy meanwhile |
| --- | --- | --- | --- | --- | --- |
| the cut is stamped | 101 | 101 | 101 | 114 | |
| it is committed and applied | 109 | 121 | 121 | 187 | |
| the live step begins | 109 | 126 | 126 | 702 | 78% |
| it ends | 349 | 483 | 483 | 1,438 | 69% |
| the picture is drawn | 396 | 564 | 564 | 1,528 | 77% |
| its alerts are out | 461 | 720 | 720 | 2,312 | 79% |

Of the 396 ms, 101 wait for reports, 8 for the network and a disk, and 287 compute, with a quarter of the cores idle. Disks were busy for 10 to 18% of the time (45% on n1), and a node sent 15 to 39 MB/s.
The last was n1 in 33 seconds of 51, since its machine was slower. In the slowest 1% a live step also waits for the final before it. **So the machines are busy, and each needs less to do.**

**The larger loads all collapsed within 12 s, and stayed so.**

| load | nodes | pictures missed | timely reports refused | cores of a node | most memory |
| --- | --- | --- | --- | --- | --- |
| ten coasts, 1,000 site processes | eight of 8 cores | all | 26% | 5.7 to 6.0 | 11.4 GiB |
| five coasts | six of 4 | all | 15% | 2.8 to 4.0 | 7.5 GiB |
| the ocean | three of 4 | 99% | its load never ended | 3.7 | 4.7 GiB |

Refusals are those of one share of three. For ten coasts, in seconds 3 to 12:

| ms after the second, until | half | 90% | the last |
| --- | --- | --- | --- |
| the cut is applied | 186 | 5,623 | 7,370 |
| the live step begins | 9,379 | 33,429 | 46,359 |
| the picture is drawn | 15,150 | 41,901 | 53,372 |

Later a machine spent 60% of its time in programs, 27% in the kernel, 8% idle, and under 1% waiting for its disk. The last was the sector of the strait, with 25,500 vessels, on a node that had two more. The causes, worst first:

1. **The start costs three to five times the steady state.** On one coast a live step took 600 to 1,000 ms for 30 s, and then 200. Nothing rests yet.
2. **Overload fed itself.** Within 7 s the recorders were recalled, which added half as much work again. Steps queued for 100 s, each with its memory. Verdicts timed out, so 57% of sends were repeats, and one share's consoles changed nodes 65,000 times.
3. **The heap's budget was one number for any node.** With 3 to 7 GB alive, the collector took 30 to 37% of the cores.
4. **Sectors were cut by the count of sites,** and had from 12,000 to 33,000 vessels.
