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

## Second table: after a day's work on those causes

### The coast beside 4f62cb78

`bench --scenario coast --seed 6733 --seconds 108 --warm-up 60 --cores-per-node 4 --score`, on an idle EPYC, three times each and in turn.

| | 4f62cb78 | f109ccfe | ratio of medians | target |
| --- | --- | --- | --- | --- |
| cores, all three nodes | 7.99; 9.98; 8.45 | 3.37; 3.61; 3.17 | 0.40 | 0.30, missed |
| cores, the busiest | 2.75; 3.45; 2.87 | 1.47; 1.61; 1.40 | 0.51 | 0.36, missed |
| the most memory, MiB | 3,692; 3,688; 3,519 | 1,552; 1,609; 1,543 | 0.42 | 0.40, missed |
| the picture's p99, ms | missed; 1,122; 679 | 310; 350; 294 | 0.28; 0.46 of the old one's best | 0.40, met |
| a dark vessel's error in the strait, over the oracle's | 0.811; 0.809; 0.811 | 0.803; 0.803; 0.800 | 0.008 less | 0.04 less, missed |

The first run of 4f62cb78 missed 79% of its pictures, while the host was short of processors. The new runs missed none, and refused no timely report. They had an ANEES of 0.33, with 99.99% inside, and missed 0.06 to 0.07% of the vessels, as the old did.
**The dark error's gain was 0.032 on [an earlier seed](rest.md#the-whole-system).** [The cover](averaging.md) has cost 0.006 since. Whether the rest is the seed's or a loss was not measured.

One more run, of df1d16ba on an idle Xeon with seed 6734, gave the phases. At the consoles the picture took **220 ms, and 245 ms for the slowest 1%:** 1.9 and 2.1 times the limit. The nodes took 1.27, 1.22 and 0.37 cores, ten times theirs.

| ms after the second, until | half | 90% | the last | the last, slowest 1% | cores busy meanwhile |
| --- | --- | --- | --- | --- | --- |
| the cut is stamped | 101 | 101 | 101 | 102 | |
| it is committed and applied | 103 | 103 | 103 | 107 | |
| the live step ends | 183 | 188 | 188 | 209 | 70% |
| the picture is drawn | 212 | 219 | 219 | 246 | 86% |
| its alerts are out | 244 | 250 | 250 | 283 | 76% |

There is no tail: each replica was last as often as the other. Beyond the wait for reports, the time is computing, at 14 times its limit. [A node's stages](node-stages.md) has where its cores go.

### With hulls

`coast+hulls` with seed 6741, seconds 55 to 90, and 8 cores a node, likewise. No picture was missed. Both programs miss the limits on error and on doubled ships, the new one by a little less on the first and a little more on the second.

| | 4f62cb78 | 5f4a11e7 | ratio of medians | target |
| --- | --- | --- | --- | --- |
| cores, all three nodes | 10.47; 12.89; 12.58 | 6.12; 6.45; 6.18 | 0.49 | 0.42, missed |
| cores, the busiest | 3.54; 4.32; 4.24 | 2.89; 3.07; 2.93 | 0.69 | 0.50, missed |
| the most memory, MiB | 3,634; 2,784; 2,786 | 2,070; 2,121; 2,082 | 0.75 | 0.50, missed |
| the picture's p99, ms | 642; 627; 570 | 428; 441; 461 | 0.70 | 0.50, missed |

### After outages

`make/outages` at 5f4a11e7, with 4 cores a node where it asks for 2, once. After the last outage pictures were late for 33 s, where [it had been 83](rest.md#after-an-outage), and acknowledgements for 10 s, where it had been 5.
**It still fails:** the largest node took 4,425 MiB, for 3,745 before, and 4,096 are allowed. Every final was over 15 s late. The target is 10 s, on 2 cores.

### On separate machines

767c4488 and one small change, seed 72, seconds 60 to 110, one run each. Ten coasts had twice the machines of their target, since these are slower, and some lacked AVX-512. **All four larger loads miss their targets.**

| load | nodes | picture: median; p99 | missed | timely reports refused | cores in all | most memory |
| --- | --- | --- | --- | --- | --- | --- |
| the coast | three of 4 cores | 339; 879 ms | none | none | 7.8, as the recorder was recalled | 3.5 GiB |
| the crowd | three of 8 | 861; 2,600 ms | 0.1%, and every final was over 15 s | none | 11.4 | 6.4 GiB |
| five coasts | six of 4 | 17 s | 30% | none | 21.9 | 8.0 GiB |
| ten coasts, 1,000 site processes, 4,000 consoles | sixteen of 8 | 20 s | 14%, and every final | 0.08% | 54 | 11.5 GiB |
| the ocean | three of 4 | | all | its load never ended | 3.9 on the node that was looked at | 6.7 GiB there |

| ms until the picture is drawn | limit, as above | half | 90% | the last | cores busy in the step | who was last, and why |
| --- | --- | --- | --- | --- | --- | --- |
| the crowd | 115 | 589 | 685 | 685 | 60% | either. Much of its step is serial |
| five coasts | 120 | 3,971 | 42,220 | 42,220 | 91% | the strait's sector, with 19,700 vessels: a step took 0.3 s, and had waited 26 to 40 s |
| ten coasts | 115 | 539 | 25,520 | 30,701 | 55% | a sector of 33,000 vessels, which had waited 29 s; and replicas that were replaying |

Verdicts now go on, and no load but the ocean collapses. For ten coasts the trouble is the tail: **half of the replicas drew within 0.54 s, while the rest worked off the backlog of their start.**
A machine there spent 32% of its time in programs, 20% in the kernel, which includes the tunnels, 1.4% waiting for its disk, and 40% idle. It sent 30 to 140 MB/s, and wrote 15 to 86.
Moves off a node that is behind, and the ranks of steps, were changed after these runs, and have not run on separate machines.

**A cut of all power.** In another run of ten coasts, with seed 73, all sixteen nodes lost their unsynced writes at second 40.7, and were started 3 s later.
Of the reports of seconds 37 to 41, **all 3,765,723 that were acknowledged were there, once and unchanged.** The other seconds were not tallied: their export would have taken a quarter of an hour, and two disks of 8 GB were full.
The cluster did not recover while the load lasted: 34% of the timely reports of seconds 20 to 75 were refused, and most pictures were missed.

## Third table: 1f6c508f, with even sectors

[The question](even-sectors.md#the-question-for-separate-machines) took sixteen virtual EPYCs of 8 cores for 17 minutes, with TLS. Seed 81, seconds 60 to 110, from empty disks, one run each. No picture was scored, and no report tallied.
A node of 4 or 6 cores was pinned to so many of the 8, so **its tunnels had other cores, as they had not in the last table.** The tracker is also quicker than it was. So the gain is not that of even sectors alone.
The coast files of five and ten coasts give their `traffic`. The host took up to 16% of a machine's time.

| load | nodes | picture: median; p99, ms | never came | finals over 15 s | timely reports refused | cores in all | most memory, GiB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| the coast | three of 4 cores | 304; 611 | none | none | none | 4.2 | 1.8 |
| the crowd | three of 8 | 442; 1,092 | none | none | none | 10.2 | 6.7 |
| five coasts | six of 4 | 441; 2,044 | 2 of 100,000 | 4.9% | none | 19.2 | 3.6 |
| five coasts | six of 6 | 405; 2,540 | none | 0.5% | none | 23.5 | 5.3 |
| ten coasts, 1,000 site processes, 4,000 consoles | twelve of 8 | 487; 1,729 | 7 of 200,000 | none | 7.8%¹ | 53.4 | 6.8 |
| the same | eight of 8 | 794; 8,582 | 128 of 200,000 | 19% | 4.8%¹ | 41.8 | 6.9 |
| the ocean | three of 4 | | **all** | all | **99.4%** | not measured | 9.0 |
| the ocean | twelve of 8 | 447; 1,622 | none | none | none | 56.5 | 6.4 |

¹ In each run one of the four machines that made the load fell up to 12 or 13 s behind its schedule, and had 31% and 19% refused. The other three had 0 to 0.09%. We did not find why it fell behind, and it also eased the nodes' load.

**Only the crowd meets its target.** Five and ten coasts are now back at the present within a minute, where their median was 17 and 20 s, but their p99 is 3.5 to 17 times the 0.5 s that is asked.
The ocean needs several times its three nodes. On those it loses its verdicts too, from about second 45, which no overload should cause. That was not profiled.

| ms until the picture is drawn | the cut is applied: half | the step ends: half | drawn: half | 90% | the last | cores busy in the step | who was last, and why |
| --- | --- | --- | --- | --- | --- | --- | --- |
| the coast | 108 | 210 | 239 | 283 | 283 | 71% | either |
| the crowd | 106 | 326 | 369 | 502 | 502 | 61% | the same machine in 50 seconds of 51. Its alerts were out after 910 ms |
| five coasts, on 4 cores | 114 | 340 | 426 | 20,682 | 21,800 | 91% | replicas that had given up, and were replaying |
| ten coasts, on twelve | 111 | 306 | 338 | 1,040 | 5,173 | 67% | a replica of the strait's sector, whose steps had waited 5 s |
| ten coasts, on eight | 122 | 507 | 575 | 8,002 | 13,971 | 68% | replicas that were replaying |
| the ocean, on twelve | 113 | 381 | 431 | 5,929 | 25,026 | 66% | likewise |

Consoles take the quicker replica's picture, so they do not wait for those. But on five coasts every sector had lost a replica to the cold start by second 26, and replicas were recalled 16 times in all.
Each replays 10 to 30 s of steps beside the sector that its node keeps. That is the likeliest cause of the tail, and is not shown.

## Fourth table: release 0.9.0 on one coast

a783aa48, which differs from the release only in how an empty sector passes over an outage. The command is that of the second table, on an idle EPYC, three times each and in turn. No run was repeated.

| seed 7151 | 4f62cb78 | a783aa48 | ratio of medians | target |
| --- | --- | --- | --- | --- |
| cores, all three nodes | 8.11; 8.20; 8.21 | 3.12; 3.33; 3.16 | 0.39 | 0.30, missed |
| cores, the busiest | 2.77; 2.82; 2.87 | 1.35; 1.44; 1.39 | 0.49 | 0.36, missed |
| the most memory, MiB | 3,629; 3,442; 3,519 | 1,484; 1,578; 1,579 | 0.45 | 0.40, missed |
| the picture's p99, ms | 1,083; 639; 609 | 300; 309; 301 | 0.47 | 0.40, missed |
| its median, ms | 421; 417; 415 | 254; 263; 255 | 0.61 | |
| a dark vessel's error in the strait, over the oracle's | 0.813 each | 0.741; 0.741; 0.738 | 0.072 less | 0.04 less, met |

No picture was missed, and no timely report refused. The new runs had an ANEES of 0.31, with 99.99% inside, and missed 0.04% of the vessels, as the old did.
**The p99 met its ratio in the second table only because 4f62cb78 then had a bad run.** Ours is the same 0.3 s. The median picture takes 2.2 times the limit, and a node that computes eleven times its cores.
Since the second table the cores have fallen by about 6%, on another seed: [the core](speed-core.md) gave at most 3%, and [the collector](heap-room.md) 4%.

Beside the first version, likewise. The host was short of processors in the first two runs of 45b7fcf and the first of ours, which flatters the ratios: the quiet third pair gives 0.76 for the cores and 0.63 for the p99.

| seed 7152 | 45b7fcf | a783aa48 | ratio of medians |
| --- | --- | --- | --- |
| cores, all three nodes | 5.57; 5.81; 5.01 | 4.10; 4.01; 3.79 | 0.72 |
| cores, the busiest | 1.88; 1.98; 1.70 | 1.77; 1.75; 1.63 | 0.93 |
| the most memory, MiB | 4,264; 4,222; 4,177 | 1,397; 1,599; 1,485 | 0.35 |
| the picture's p99, ms | 1,049; 726; 540 | 354; 363; 339 | 0.49 |
| its median, ms | 195; 216; 187 | 304; 297; 284 | **1.52** |
| a dark vessel's error in the strait | 0.815; 0.828; 0.827 | 0.784; 0.797; 0.781 | |
| false tracks; doubled | 2.11%; 0.22% | 0.00%; 0.06% | |

**The typical picture is half as slow again as the first version's.** The same program took a fifth more cores here than in the table above, on another seed and machine, so compare only within a table.
`coast+hulls` and `--hard` were not run again.

## What stands in the way

| | the measurement | what would move it |
| --- | --- | --- |
| the start | for 30 s a step costs two to three times what it later does | [rounds for new vessels](rounds.md#the-first-half-minute) took a third off, and failed four figures of the scoreboard |
| replicas that try again | after a cold start they replay for a minute, on nodes that are 65 to 90% busy | to begin at a bookmark of the live memory, and to let only the keeper compute while every vessel is new |
| large sectors | without `traffic` in the coast file, 12,000 to 33,000 vessels each | [even sectors](even-sectors.md) need that hint |
| hulls and crowds | 83 to 100% of their vessels are awake, and 84 to 160 ms of a crowd's step are serial on a busy machine | [parts and their wholes must rest too](rounds.md#hulls) |
| garbage | 320 MB a second, for 730 alive | [state in place](speed-state.md) |
| the ocean | a sixth of it takes 2.5 to 3 cores, since ships in harbours stay awake | [sleep](sleep.md) reaches only those beyond the radars |
| consoles, while a replica is down and the rest are late | 56,000 changes of node in `make outages` | [streams that say they are late](many-consoles.md) help only while every replica is up |
| the core itself | no part but the copying of state is over 5% of it, and that is a sixth | [a new form of the rules](speed-core.md), in vectors and in place |

The last attempts that were dropped are kept as [patches](attempts). Earlier ones were branches, whose code is lost: `hulls-young`, `hulls-slip`, `hulls-rounds`, `hulls-changed-rows` and `hulls-assoc` ([rounds](rounds.md)), `state-blocks`, `right-cover` ([averaging](averaging.md)), and `standing-status`, which ranks a status that never changed below a new call, and breaks the folding of calls.
