# Scale: from one coast to ten

The question is whether ten coasts fit on 32 machines of four cores, and whether a report costs the same there as on three.
**They fit, and it does, but the delay misses: p99 is 0.51 to 0.57 s against a limit of 0.5.**

## How it was measured

Each node had a virtual machine to itself, with TLS on every connection. Sites and consoles ran on further machines
(`coastpic load --consoles 0` and `--no-sites`). A run is 40 s after 25 s of warm-up, on a fresh seed. The commit was `1703878`.

These machines are a poor yardstick. The same region took up to three times as long on one as on another, and which were slow
changed by the minute. Their network is a tunnel that runs on their own cores, and with the kernel's share it added about 0.7 core to each node's 1.5.
So most runs of ten coasts were on machines of eight cores with the node pinned to four, which leaves the tunnel outside, as a network card would be.
**Only one run was on true four-core machines.**

The `three-coasts` scenario is ours: 480 sites, 36,000 vessels, 5,000 of them in the strait, and 1,200 consoles.

## Ten coasts: 1.2 million reports a second, and 4,000 consoles reading 440 MB/s

| 32 nodes | seed | picture p50 / p99 / worst, ms | strait's p99 | acknowledgement p99 | busiest node's cores | largest, MiB |
| --- | --- | --- | --- | --- | --- | --- |
| machines of 4 cores, regions as first dealt | 7201 | 217 / **561** / 900 | 644 | 174 | 2.3 | 2,400 |
| pinned to 4 of 8, while rebalancing | 7201 | 174 / **511** / 850 | 575 | 79 | 2.1 | 2,031 |
| the same, rebalanced | 7202 | 186 / **506** / 1,247 | 598 | 83 | 1.9 | 2,098 |
| the same | 7203 | 182 / **573** / 1,683 | 667 | 84 | 2.2 | 2,171 |
| the same, with two failures | 7204 | 188 / 611 / **1,615** | 736 | 105 | | |

In none of these was a second skipped, a scan left unanswered or a version sent back, and every final came within 11.7 s.
The pictures were not scored, since no one process sees a run in shares, and the checker of promises was not run at this size.

In the last run the leader of the strait's larger region was frozen for 8 s, and 19 s later the leader of its other region was killed and
restarted. That meets the limit of 2 s, but it is one run. The `baseline` commit was not tried on ten coasts.

**The bottleneck is the strait's larger region,** with 7,500 vessels and 88,000 reports a second. Its revision 0 took 150 to 200 ms on average in the pinned runs,
and 115 to 430 ms on the four-core machines, where most other regions took under 100. That comes after 100 ms of grace, and before a
fetch by some 29 nodes and 1,000 consoles. The strait's consoles are a quarter of all, so their tail is everyone's p99.
We did not trace the single seconds that took over 1 s. The next thing to try is to split that region (`split_above_reports_per_second: 80000`).

`coastpic rebalance` made 14 moves in 28 s under the full load, and took the strait's machines from six regions to between three and five.

## The cost of a report

Cores are those of the nodes' processes, for each 100,000 reports a second.

| | nodes | runs | cores: median (range) | against one coast | picture p99, ms | acknowledgement p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| one coast | 3 | 6, on 3 seeds | 3.82 (3.48 to 4.52) | | 272 to 365 | 75 to 175 |
| three coasts | 9 | 3 | 3.97 (3.88 to 4.01) | +4% | 419 to 471 | 136 to 164 |
| ten coasts | 32 | 1 | 4.03 | +5% | 561 | 174 |
| ten coasts, pinned | 32 | 3 | 3.95 (3.75 to 4.06) | +3% | 506 to 573 | 79 to 84 |
| `baseline`, one coast | 3 | 3 | 3.57, 4.50, and one collapse | | 586, 736, never | 575, 1,533, never |
| `baseline`, three coasts | 9 | 3 | 3.57, 3.69, and one collapse | | 610, 696, never | 614, 753, never |

The limit is a rise of 25%. The dearest run of ten coasts is 17% above the cheapest of one, which is less than runs of one coast differ among themselves.
The two versions ran at the same time, and changed machines from seed to seed. `baseline` used no more processor time than we do now:
what has been gained is the tail, half of the memory, and not collapsing. On one coast, the busiest node took 1.5 to 2.0 cores and 1,949 to 1,986 MiB.

## What grew with the cluster

We found these by reading, and from the profile of 32 nodes with almost no reports. None was measured alone.

| what | how it grew | now |
| --- | --- | --- |
| Each fetch of a picture subscribed to a new inbox, and NATS tells every node of every subscription | regions × nodes², just when consoles wait | one inbox for the node's life (`4b8ad45`) |
| Each region announced each cut in a message of its own, to every node | regions × nodes | all but a new second wait 20 ms and go together |
| Each node asked every voter the time five times a second | nodes² | it asks less often the more there are, unless its clock is in doubt |
| Each node probed a slow log 20 times a second, and a probe is a synced write | 640 a second for each region, on 32 nodes | 60 at any size, and at once on news of a leader (`90c574e`) |

**Some of a node's work still depends on the size of the cluster.** Beats (ten a second, with a counter for every node), replicas' statuses and NATS's pings go from each
node to all. With 2,181 consoles and no reports, a node of 32 used 0.40 core, against 0.1 to 0.3 for an idle node of three. We left them, because the detection of old disks and
of partitions rests on the beats. Hundreds of nodes would need beats between neighbours only. A gateway's bound on reports under way is also its own, so their sum grows with the nodes.

## What failed first

Twenty minutes before those results, on 32 machines of four cores, every run collapsed.

| commit | reports never answered | pictures missed |
| --- | --- | --- |
| `77869b8`, with the load on too few machines | 82% | 25% |
| the same cluster again | 26% | 6% |
| `805be87` | 90% | 44% |
| with fewer probes | 44% | 10% |

Our first guess was that the probes were the whole cause, as they turn slowness into more work. They were at most a part. In the last of these runs most machines
were 80 to 95% busy, the collector took a fifth of a node's time, and one machine lost 60% of its processor to other tenants. Between that run and the good ones, among other changes, log records
shrank from 143 to 62 bytes a report, **and the machines were others**. We cannot say how much each mattered. What is certain is that ten coasts on 32 × 4 such cores have little to
spare, and that past the edge the sites' retries keep the cluster there. `rebalance` is no way out: under that overload its first move never finished.

We had also expected a gateway that holds no replica of a site's region to be costly, and planned to steer sites to their replicas. All of a gateway's work was 3% of a node's, so we did not.

## 240 sites as processes of their own, over bad links

**Safety held, but the deadlines did not: all three clusters were overloaded.** And the run was not the one that we wanted. We could not get 240 machines,
so 30 of two cores ran the sites, eight to a machine for each cluster, with one process for each site. **A machine for each site is still not measured.**

Three clusters of three 4-core machines ran side by side at `fad3094`, for 60 s of the full coast and with no fault. Each had its own `coastpic check --answers`: 400 consoles,
one more reading every revision, and the checker's own fetching of each picture from each node.

| sites | round trip | jitter | loss each way |
| --- | --- | --- | --- |
| 120 | 30 ms | 10 ms | 0.5% |
| 88 | 120 ms | 40 ms | 2% |
| 32 | 600 ms | 100 ms | 2% |

| seed | safety | `retry` | worst picture | sent within 8 s, not accepted | largest node | `retry` over clean links, in 35 s |
| --- | --- | --- | --- | --- | --- | --- |
| 7301 | all kept | **78%** | **8.3 s** | **2.8 million** | 4,842 MiB | **4.1%** |
| 7302 | all kept | **66%** | **9.5 s** | **1.8 million** | 5,480 MiB | **2.6%** |
| 7303 | all kept | **86%** | **7.0 s** | **3.8 million** | 4,700 MiB | **73%** |

The answers of only half of the sites reached the checkers, since the others' were too large to copy in time. So *no acknowledged report is lost* covers 1.0 to 2.0 million
reports a run, and not all. The exports and pictures were checked whole, and revision 0 had an ANEES of 0.39 to 0.42.

The last column is the same machines just afterwards, with no delay or loss. **They were too slow then as well:** a node used 2.3 to 2.7 cores, and its machine 3.1 to 3.6 with up to 0.3 more
stolen. So the links made an overload worse, and did not cause it. We cannot say how much is due to these machines, to the checker's reading, or to this version, since
no other version ran beside it. In the two runs whose timelines we read, pictures were 5 s late before the first `retry`. Later, nodes refused scans as *cut off from most others*, though no link between them was cut.

One site of the full coast needs 0.02 core and 75 MiB or less, in the three that we measured, so the smallest machine would do.
