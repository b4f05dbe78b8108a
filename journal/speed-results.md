# One coast on three nodes: what it costs now

## On three separate machines

**On these machines every run missed at least one limit.** `446813c` ran on three clusters side by side, each of three virtual machines with 4 AMD EPYC cores, and with its load on a fourth.
Each run is 60 s after 20 s of warm-up, from empty disks. The first three columns ran in that order over 40 minutes, the first two on seeds 8201 to 8203 and the third on 8204 to 8206.
Each cell has the three clusters in order, with the busiest node for cores and memory. Misses are in bold.

| the coast, with 400 consoles | limit | ours | `baseline` | ours again | ours, plain JSON sites |
| --- | --- | --- | --- | --- | --- |
| picture p99, ms | 500 | **802, 802, 691** | **collapsed, 1053, 1030** | 478, 499, **992** | 481, **881, 985** |
| the strait's consoles | 500 | **722, 985, 782** | **collapsed, 1098, 1039** | 499, **508, 1044** | 391, **927, 1099** |
| worst picture, ms | 2000 | 1105, 1042, 816 | **44% missed,** 1413, 1728 | 552, 569, 1191 | 953, 1103, 1271 |
| acknowledgement p99, ms | 100 | **1364, 848, 415** | **never, 2078, 2626** | **302, 245, 643** | **447, 655, 898** |
| `retry`, % | 0.01 | **0.67, 0.04,** 0 | **83, 2.2, 2.6** | 0, 0, 0 | **3.5,** 0, **0.60** |
| latest final, s | 12 | **12.02,** 12.00, 11.3 | **missed,** 11.7, 11.7 | 11.0, 11.0, 11.7 | 11.1, 11.7, 11.6 |
| cores | 2 | **2.39, 2.31, 2.24** | **2.41, 2.02, 2.11** | 1.88, **2.02, 2.33** | **2.12, 2.29, 2.40** |
| peak MiB | 2048 | **3893, 3383,** 1753 | **5936, 4466, 4410** | 1744, 1761, **2757** | 1737, **2327, 3110** |
| cores busy on the whole machine | | 3.4, 3.1, 3.1 | 3.2, 2.8, 2.9 | 2.8, 2.9, 3.3 | 3.0, 3.3, 3.5 |
| and stolen by other tenants, at most | | 0.2, 0.5, 0.2 | 0.2, 0.2, 0.1 | 0.2, 0.1, 0.1 | 0.6, 0.1, 0.2 |

The plain sites (`--plain-sites 2s`, seeds 8241 to 8243) resend every failed scan at once. The third column was scored from history, in the strait's two regions: revision 0 had an
ANEES of 0.37, 0.37 and 0.41, with 99.93% or more inside the 99% ellipse, and no track was below the floor. The other runs were not scored.

**The bottleneck is the processor.** The tunnels that carry these machines' traffic, and their host's agent, take most of a further core, so less than one is idle. A node took 1.9 to 2.4 cores for
what takes 1.6 on one machine, and the same machines differed by a sixth from one run to the next. Earlier ones gave a p99 of 272 to 365 ms ([scale.md](scale.md)). `baseline` was slower here than there too, so we suspect the machines;
but we did not run that earlier version on these. (On others we later did, and [it was no quicker](speed-lean.md).) We use about as much processor time as `baseline`. What we have gained is the tail, and memory.

| one node killed, and started 5 s later | limit | ours, on seeds 8251 to 8253 |
| --- | --- | --- |
| worst picture, ms | 2000 | **2473,** 940, 1003 |
| latest final, s | 12 | **12.7,** 11.0, 10.9 |
| reports never answered | 0 | **8,355,** 0, 0 |

Half an hour before, with the checker reading as well, the same machines had collapsed at the first failure or sooner ([fault-checking.md](fault-checking.md#what-one-machines-failure-costs)).

**Late links with ten readers of revisions overloaded every cluster, in both versions.** Only the third cluster gave figures, on seed 8233. The other two loads were still waiting for
answers when our script started the next cluster, which ended them. Their nodes took 2.7 to 2.9 cores and up to 7.3 GiB, against 2.0 to 2.5 cores and 6.0 GiB for `baseline`.

| `coast+late`, one run | limit | ours | `baseline` |
| --- | --- | --- | --- |
| median picture, ms; pictures missed | 500 at p99; none | **545; 2.2%** | **1451; 24%** |
| latest revision, s | 2 | **6.0** | **7.8** |
| latest final, s | 12 | **12.8** | **19 of 960 missed** |
| `retry`; reports never answered | 0.01%; none | **46%; 17%** | **85%; 93%** |

## On one machine

`887e09f` against the tag `baseline`, in turn, on seeds 9601 to 9603:

```
coastpic bench --cores-per-node 4 --seed 9601 --seconds 45
coastpic bench --cores-per-node 4 --seed 9601 --seconds 45 --json-sites --json-consoles
coastpic bench --cores-per-node 4 --seed 9601 --seconds 45 --scenario coast+late --revision-consoles 10
```

**The nodes were on one machine,** an otherwise idle virtual one with 32 AMD EPYC threads. Each was pinned to four, and they shared a disk and spoke over loopback.
**The runs are short:** 30 s after 15 s of warm-up. Every run is here, with the busiest node for cores and memory. Misses are in bold.

| clients | version | picture p99, ms | the strait's | acknowledgement p99, ms | cores | peak MiB | latest final, s | latest revision, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| *limit* | | 500 | 500 | 100 | 2 | 2048 | 12 | 2000 |
| binary | ours | 189, 149, 203 | 190, 151, 205 | 49, 49, 40 | 1.53, 1.49, 1.51 | 1688, 1664, 1659 | 10.7, 10.7, 10.7 | |
| | `baseline` | **558, 522, 633** | **660, 624, 694** | **631, 490, 548** | **2.06,** 1.68, 1.69 | **3828, 3720, 3766** | 10.9, 10.7, 10.8 | |
| JSON both ways | ours | 326, 319, 342 | 333, 342, 369 | **103,** 94, 96 | **2.01,** 1.87, 1.87 | 1675, 1683, 1669 | 10.7, 10.7, 10.7 | |
| | `baseline` | **777, 665, 581** | **907, 790, 711** | **1119, 700, 641** | **2.25, 2.01, 2.01** | **3879, 3765, 3880** | 11.5, 10.9, 11.1 | |
| late links, and revisions | ours | 177, 199, 224 | 179, 207, 225 | 68, 58, 77 | **2.12,** 1.84, **2.23** | 1633, 1665, 1644 | 10.7, 10.7, 10.7 | 1900, 1782, **2099** |
| | `baseline` | **589, 574, 654** | **591, 652, 742** | **659, 590, 772** | **2.44, 2.40, 2.56** | **3822, 3929, 3953** | 10.9, 10.9, 11.0 | **2645, 2575, 2354** |

Neither version missed a picture or left a scan unanswered. Ours answered `retry` to none of 37 million reports, and no client left a node. `baseline` does not count `retry`; its consoles
left a silent node in five runs of the nine. A revision's delay counts from the cut before it, so 1,000 or 1,400 ms of it is the grid; our p99 was 1820, 1736 and 1879 ms.
The host kept our threads waiting for about 6 s in all in each version's last run, and for 2.2 s in our first with JSON. It was 1.4 s or less in the rest.

### Earlier rounds

Each was on another machine of the same kind, and those differ by 15%, so compare within a round and not between them. The cells are ranges over three seeds, but for `afda3a7`, which ran once.

| version, and seconds measured | clients | picture p99, ms | acknowledgement p99, ms | cores | peak MiB | latest revision, ms |
| --- | --- | --- | --- | --- | --- | --- |
| `e67ab8d`, 25 or 30 | binary | 181–205 | 67–80 | 1.66–1.78 | 1948–1968 | |
| | JSON | 339–370 | **101–107** | 1.99–**2.19** | 1890–1909 | |
| | late links | 227–263 | **117–169** | **2.50–2.91** | 1975–1992 | **2079–2241** |
| `afda3a7`, 23 | binary | 235 | 47 | 1.60 | 1728 | |
| | JSON | 371 | 95 | **2.09** | 1710 | |
| | late links | 206 | **133** | **2.34** | 1633 | 1998 |
| `446813c`, 135 | binary | 234–248 | 87–96 | 1.86–2.00 | 1733–1771 | |
| 45 | JSON | 380–418 | 97–**118** | **2.30–2.38** | 1708–1715 | |
| 45 | late links | 230–309 | **102–139** | **2.50–2.62** | 1680–1706 | **2137–2320** |
| 95 | binary, the strait split midway | 225–276 | 85–**101** | 1.89–**2.10** | 1753–1767 | |
| `baseline` beside it, 135 | binary | **536–720** | **522–906** | 1.81–**2.02** | **4369–4389** | |

In the first round, one run was scored: revision 0 had an ANEES of 0.374, with 99.95% inside the 99% ellipse and no track below the floor. Meanwhile eight finals of the busiest region, 27 to 48 s old,
were fetched in 0.93 to 1.31 s. With that extra work it missed two limits: 104 ms for acknowledgements, and 2,241 MiB. In two more, one node was frozen and later another killed, and the latest picture took 651 and 700 ms.

## What is still in the way

- **JSON clients are at the limits** of two cores and of 100 ms for acknowledgements, over or under them by the run, and **late links with revision readers** are over two cores more often than not.
  No one part is large ([speed-lean.md](speed-lean.md)). We take 11 to 26% less processor time than `baseline` with binary clients or late links, and 7 to 11% less with JSON.
- **A revision has no margin.** The grid takes up to 1,400 ms of its 2,000, and a stream must wait for the whole wave before revision 1. One run in three was late, with no fault.
- **These runs end before the record of accepted reports is full,** at 122 s. [The hour](results.md#an-hour-at-full-load) shows what binary clients cost after that; nothing as long was run with JSON.
- **These figures need cores to spare.** [short-of-cores.md](short-of-cores.md) and [overload.md](overload.md) have what happens without them, and after an outage.

The changes are in [speed-stalls.md](speed-stalls.md), [speed-memory.md](speed-memory.md) and [speed-who-computes.md](speed-who-computes.md).
