# Scale: from one coast to ten

**Outcome.** **Ten coasts do not fit on 20 machines of four cores.** In one run every machine but one was full, and 35% of the consoles' pictures never came. No acknowledged report was lost, and no timely one refused.
On 20 machines of **eight** cores, no picture took over 1.3 s, and p99 was 0.60 s against a limit of 0.5. The bottleneck is processor time: the nodes want about 66 cores, and four-core machines gave them 54.
**1,000 sites on machines of their own [were not run](#what-was-not-run).**

## The problem

Ten coasts are 1,000 sites, 120,000 vessels, 1.2 million reports a second and 4,000 consoles. One strait holds 10,000 of the vessels, and a quarter of the consoles watch it.
They should fit on 20 machines of four cores, from a cold start, with a picture p99 of 0.5 s, and 2 s through one failure. [The first version](#the-first-version) needed 32, and two minutes to find the strait.

## Ten coasts on four cores: missed

`25f3c72` ran once, with seed 4301, on 20 virtual machines of four cores, from empty disks. The load had five of eight cores, which were 40% busy. All else was as [below](#ten-coasts-on-eight-cores).
The leader of the strait's sector was killed at 45 s, and started again at 51.

| | limit | measured |
| --- | --- | --- |
| picture | p99 0.5 s | **p50 3.7 s; 69,868 of 200,000 missed,** and 74% of the strait's |
| through the kill | 2 s | **missed,** as in every second before it |
| final | 12 s | **p50 12.0 s; 235 of 3,200 not there after 15 s** |
| acknowledgement p50 / p99 / worst | | 92 / 830 / 2,261 ms |
| `retry`; timely reports refused | | 0.22%; none of 60 million |
| the tally | all | all 82,901,670 acknowledged reports, once and unchanged |
| versions that went back; finals whose digests differed by 70 s | none | none; none |
| the killed node ready | 10 s | **45 s after its start,** when the load was over |
| a node's peak memory | | 2,372 to 6,735 MiB |
| cores for 100,000 reports a second | | 4.4, which is what they could get, and not what they needed |
| the strait's honesty | | **not scored** |

**The whole cluster is short of processor time, and not only the strait.** Before the kill, 18 of the 20 machines were 85 to 89% busy, with 4 to 8% more stolen by other tenants, and another lost 19% in that way.
A node got 2.3 to 2.8 cores, 53.5 in all. Most of the rest goes to these machines' network, a tunnel that runs on their own cores.
At 42 s, 16 of the 36 replicas were stalled, in eight sectors, and among them all three of the strait's and of the next largest. In four profiles, tracking took 41 to 46%, history 7 to 13%, HTTP 9 to 13% and the garbage collector 5 to 11%.
So moving replicas cannot help: the cluster began two moves by itself, and finished only one before the kill. We expect about 30 such machines to carry the quiet sectors, but have not tried. The strait's needs larger ones, or dividing.

**The strait could not be scored in the time that we had.** While the tally read its exports, `check history` waited 90 s for the first old picture, and gave up. Alone, it had not got past the third second after 70 s.
We did not trace why old pictures were so slow. Every replica was current again when we looked, two minutes after the load. One coast was not run on these machines, so the rise in cost from one to ten is unknown.

## Ten coasts on eight cores

`725d5d3` ran on 20 virtual machines of eight cores, with TLS. The load had ten machines of its own. `sites_per_sector` was 120, which gives 12 sectors, and so one or two replicas to a node.
Each run measures 50 s after 20 s of warm-up, at 1.21 million reports a second, with the consoles reading 546 MB/s. The first began on empty disks, and the second followed on the same cluster.

| seed | fault | picture p50 / p99 / worst, ms | the strait's | acknowledgement p99, ms | worst final, s | `retry` | timely reports refused |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 41 | none | 269 / **601** / 1,161 | 455 / 689 / 1,096 | 146 | 11.2 | 0 | 0 |
| 42 | one node killed for 6 s | 283 / **633** / 1,250 | 471 / 707 / 1,084 | 174 | 11.2 | 0.096% | 0 |

- In seed 41 the nodes used 2.5 to 4.7 cores, 66 in all, or 5.5 for each 100,000 reports a second. Their peaks were 2,363 to 4,089 MiB.
- [The tally](#why-there-is-a-tally) found all 82,521,112 acknowledged reports of seed 41 once and unchanged.
- The strait's last 9 s read ANEES 0.32, with 99.97% inside the 99% ellipse, and no track below the floor.
- In seed 42 the killed node was current 10 s after its start.

A profile of a node of the strait gives tracking about 45%, history 18%, the garbage collector 9% and alerts 6%.

## What was not run

We asked for 1,000 machines, one for each site, and could not get them. A smaller form, with 1,000 processes on 200 machines over links of 30 to 600 ms, was prepared, and dropped because machines were still scarce.
So this version has not been tried with that many separate sites over bad links. `coastpic load --shares 1000` is ready for it: a share needs 0.09 core and 420 MB.

## Why there is a tally

To check that no acknowledged report is lost, we first copied every site's answers to the checker. They were too large to copy: [with 240 sites](#240-sites-as-processes-of-their-own-over-bad-links), only half arrived in time.
Now each process of the load keeps a count and a checksum for each site and second, and other processes sum up the cluster's exports in the same way. For 82 million reports the sites' sums take 3 MB.
Reading the exports took 70 s in 36 processes. [the page on load](../internal/trial/README.md#on-many-machines) has the commands.

The tally checks promises 1 and 2. Where a site never had a verdict, it can check only the count of that second. It does not compare the replicas' pictures, or recompute them, as the whole checker does.

## The first version

*All that follows is of [the first version](README.md#the-first-version), whose regions [sectors](borders.md) have replaced.*

The question was whether ten coasts fit on 32 machines of four cores, and whether a report cost the same there as on three.
**They did, once the cluster had had two minutes to find the strait.** Picture p99 was 358 to 408 ms against a limit of 500. Through failures the worst picture took
1.6 s in one run and **2.1 s** in the other, against a limit of 2.

### Ten coasts at `887e09f`

`887e09f`, with no setting and no command: regions [split, move and change leader by themselves](superseded/hot-regions.md). The machines were as [below](#how-it-was-measured), but the load had 16 of its own.
Each of our runs starts from empty disks and measures 40 s after **135 s** of warm-up, in which the strait split once or twice and 23 to 30 regions moved. We did not time those first two minutes.
`baseline`, which does not adapt, ran once on the same machines afterwards, for 40 s after 25.

| seed | picture p50 / p99 / worst, ms | missed, of 160,000 | strait's p99 | acknowledgement p99 | `retry` | busiest node's cores | largest, MiB | cores for 100,000 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 9401 | 170 / 384 / 1,161 | 0 | 403 | 78 | 0 | 1.65 | 2,191 | 3.03 |
| 9402 | 165 / 358 / 1,187 | 0 | 404 | 84 | **1.6%** | 1.55 | 1,980 | 3.06 |
| 9403 | 198 / 408 / 1,135 | **2** | 434 | 107 | 0 | 1.77 | 2,146 | 3.34 |
| `baseline`, 9406 | 281 / **2,252** / missed | 1,200\* | 2,250 | 7,659 | **8.4%** | 2.00 | 4,846 | 3.88 |

\* Probably 30 whole consoles, which the load held to a region just outside their view that `baseline` does not send. They are a fault of the measure.

Every report of ours was answered, every final came within 11.6 s, and no version went back. The last 15 s of 9403 were scored in the strait's four regions: ANEES 0.40 in revision 0,
99.90% inside the 99% ellipse, none of 370,000 tracks below the floor, and each id once. The other runs were not scored, and the checker of promises has not run at this size.

All of 9402's `retry` fell on one of eight processes of sites, which also had 245,000 reports that were over 10 s late before they were sent. We take it for one large site's backlog, but did not trace it;
100,000 more than those ended `late`. We did not trace the two missed pictures either. These machines lost little to other tenants, so some of the gain over the earlier runs may be theirs.

Two further loads ran on 9403's cluster, for 50 s each. The leader of the strait's busiest region was frozen for 8 s, and 15 s later it was killed and started again after 5 s.

| seed | worst picture around the freeze | from the kill on | missed | `retry` |
| --- | --- | --- | --- | --- |
| 9404 | 1,605 ms | 957 ms | 0 | 0.36% |
| 9405 | **2,106 ms** | 1,214 ms | 0 | 0.07% |

That is two runs and not three. Three coasts were not run again, so the rise in cost from one coast to ten is that [measured earlier](#the-cost-of-a-report).

What follows is the earlier round, which found the bottleneck: one region on three machines.

### How it was measured

The commit was `2d55cf8`. Each node had a virtual machine of four cores to itself, with TLS on every connection and the regions as first dealt, six to a node.
Sites and consoles ran on 20 further machines (`coastpic load --consoles 0` and `--no-sites`), none of which used over 0.8 core. The consoles had a few
more lines, not kept, that noted delays by second and by region. A run is 40 s after 25 s of warm-up, from empty disks, on a fresh seed.

These machines are a poor yardstick. The same finals took 2.7 times as long on one as on another in the best run. Their network is a tunnel
that runs on their own cores, and with the kernel's share it added about 0.9 core to each node's 1.4.

The `three-coasts` scenario is ours: 480 sites, 36,000 vessels, 5,000 of them in the strait, and 1,200 consoles.

### Ten coasts at `2d55cf8`: 1.2 million reports a second, and 4,000 consoles reading 440 MB/s

| seed | picture p50 / p99 / worst, ms | strait's p99 | acknowledgement p99 | `retry` | never answered | busiest node's cores | largest, MiB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 8101 | 198 / 482 / 1,437 | 542 | 207 | 0 | 0 | 2.3 | 2,439 |
| 8102 | 201 / **634** / 1,476 | 723 | 234 | 0 | 0 | 2.1 | 2,244 |
| 8103 | 194 / **1,242** / 1,844 | 1,368 | 1,073 | **3.4%** | **1.3%** | 2.5 | 4,127 |

No second was skipped, no version went back, no replicas' digests differed, and every final came within 12 s. A first try of 8102 sent no load,
because our script started a node before the old one had freed its port.

**Honesty is only partly scored.** `coastpic check history` held two quiet regions of 8103 to the limits for 24 s, and they kept them: ANEES 0.34 and 0.36 in
revision 0, none of 130,000 tracks below the floor, and each id once. Scoring the strait's two regions did not finish in the minute that we had. The other runs were not
scored, and the checker of promises was not run at this size.

**The bottleneck is the strait's larger region,** with 7,500 vessels and 88,000 reports a second. In 8102's median second its first console had it at 330 ms and its
last at 653, where a typical region's had theirs at 155 and 212. So fusion and handing the picture to 1,077 consoles take about equal parts.
The strait's consoles are a quarter of all, so their tail is everyone's p99.

**The slowest of that region's machines decides the run, if it leads.** The same three held it each time:

| seed | leader at the end | seconds that its finals took on n1 | n10 | n11 | picture p99, ms |
| --- | --- | --- | --- | --- | --- |
| 8101 | n1 | 12 | 14 | 32 | 482 |
| 8102 | n1 | 21 | 21 | 29 | 634 |
| 8103 | n11 | 19 | 12 | 47 | 1,242 |

In 8103, n11 also drew every revision 0, on a machine that was 87% busy with 7% more stolen, while its peers had a core to spare. A leader is deposed for a
slow disk, and not for a slow processor. Its profile from 8101's warm-up has no one hot spot: fusion 22%, the log and bus 17%, the collector 11%, decoding its own
pictures to answer peers 10%, history 8%. The votes on claims took 1.5% of a node or less, and the repair of seams 0.6% on the one that we looked at.

### Through failures at `2d55cf8`: missed

One run, seed 8104, measured for 53 s. Each failure hit whichever node then led the strait's larger region. Its pictures already took 0.6 to 1.1 s before the first.

| second | failure | worst picture until the next row |
| --- | --- | --- |
| 29 | n1 frozen | 1.9 s, then 1.1 to 1.5 |
| 37 | n1 woken | **5.5 s** |
| 48 | n1 killed, and started again 5 s later | **5.9 s**; down to 1.5 by second 64 |
| 65 | n11 frozen for 6 s, then killed and started again | **5.7 s**; under 0.6 from second 82, but the load had ended at 78 |

The strait's consoles missed **21%** of their seconds, and nine finals never came in time. Of the 11 of 12 site processes whose results we have, `retry` was 9% and 4% of reports
were never answered. No version went back and no digests differed. We did not check the acknowledged reports against history.

**These are not three separate trials.** n1 was not current in that region from its waking until second 89, so the third failure left one current replica.
The first alone breaks the limit, and it is the return that does so. Our guess, unprofiled, is that feeding a replica that is behind takes what little the other two have to spare.
From second 51 both also logged that a subscription on the bus had overflowed. The log does not say which.

### The cost of a report

Cores are those of the nodes' processes, for each 100,000 reports a second. The six small clusters ran at the same time, each on its own machines.

| | nodes | seeds | cores | median against one coast | picture p99, ms | acknowledgement p99, ms | `retry` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| one coast | 3 | 8114 to 8116 | 3.7\*, 3.51, 2.94 | | 354, 449, 232 | 182\*, 181, 93 | 0\*, 0, 0.011% |
| three coasts | 9 | 8111 to 8113 | 3.49, 3.3\*, 3.72 | −1% | 370, 577, 851 | 204, lost\*, 339 | 0.28%, lost\*, 0.03% |
| ten coasts | 32 | 8101 to 8103 | 3.71, 3.65, 3.63 | +4% | 482, 634, 1,242 | 207, 234, 1,073 | 0, 0, 3.4% |

\* Half of the sites' results for 8114, and all for 8112, were lost when we stopped the cluster before their last late scans. Those costs use the rate of the other two seeds.

The limit is a rise of 25%, and the medians meet it. The dearest run of ten coasts is 26% above the cheapest of one, as is the dearest of one. None of the small runs was scored.

### Earlier, at `1703878`

| | picture p99, ms | cores for 100,000 |
| --- | --- | --- |
| ten coasts, one run on machines of four cores | 561 | 4.03 |
| ten coasts, three runs pinned to four cores of eight, which leaves the tunnel outside | 506 to 573 | 3.75 to 4.06 |
| one coast; three coasts | 272 to 365; 419 to 471 | 3.48 to 4.52; 3.88 to 4.01 |
| `baseline` at the same time, on one coast; on three | 586, 736, collapse; 610, 696, collapse | 3.57 to 4.50; 3.57 to 3.69 |

Those were other machines, so we cannot say that the tail has got better or worse. Pinned, and after `coastpic rebalance` had made 14 moves in 28 s under full load,
one run came through a frozen and a killed leader in the strait with a worst picture of 1.6 s.

Before that, four runs in a row collapsed (`77869b8`, `805be87`), with 26 to 90% of reports never answered. We first blamed the probes below, which were at most a part of it.
Log records then shrank from 143 to 62 bytes a report, and the machines changed too. Under that overload, `rebalance` never finished its first move.
We had also expected gateways that hold no replica of a site's region to be costly, but all of a gateway's work was 3% of a node's.

### What grew with the cluster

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

### 240 sites as processes of their own, over bad links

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
