# One coast on three nodes: what it costs now

*These figures are of [the first version](README.md#the-first-version). [The README](../README.md#results) has the present ones.*

## On three separate machines

**Pictures, cores and memory are within their limits. Acknowledgements missed theirs in two runs of three.** `a68e1bf` ran on three clusters side by side, each of three virtual machines with 4 AMD EPYC cores, and with its load on a fourth.
Each run is 60 s after 20 s of warm-up, from empty disks, on seeds 9501 to 9503. Each cell has the three clusters in order, with the busiest node for cores and memory. Misses are in bold.

| the coast, with 400 consoles | limit | ours | `baseline` |
| --- | --- | --- | --- |
| picture p99, ms | 500 | 282, 305, 256 | **603, 573, 516** |
| the strait's consoles | 500 | 308, 252, 284 | **622, 764, 521** |
| worst picture, ms | 2000 | 454, 426, 293 | 731, 814, 633 |
| acknowledgement p99, ms | 100 | **127, 153,** 78 | **534, 596, 483** |
| `retry`, % | 0.01 | 0, 0, 0 | 0, 0, **0.63** |
| latest final, s | 12 | 10.8, 11.0, 10.8 | 11.0, 11.1, 10.9 |
| cores | 2 | 1.65, 1.92, 1.49 | 1.59, 1.45, 1.43 |
| cores of all three, for 100,000 reports a second | | 3.4, 3.4, 3.2 | 3.6, 3.3, 3.4 |
| peak MiB | 2048 | 1754, 1800, 1744 | **4027, 4092, 4018** |
| cores busy on the whole machine | | 2.6, 2.9, 2.4 | 2.4, 2.2, 2.1 |
| and stolen by other tenants, at most | | 0.02, 0.17, 0.03 | 0.01, 0.01, 0.01 |

**We use as much processor time as `baseline`, and more on the busiest node.** What we have gained is the tail, and memory. Our runs were scored from history, in the strait's two regions: revision 0 had an
ANEES of 0.37, 0.39 and 0.37, with 99.97% or more inside the 99% ellipse, and no track was below the floor.

`baseline`'s pictures are those that came. The load also counted 60, 480 and 300 as missed, which is the whole minute of 1, 8 and 5 consoles. We think that this is the load's doing: it now expects every region within 300 m of a view, and `baseline` never promised that.

**Late links with ten readers of every revision miss most limits,** though no cluster collapsed and every scan was answered. The consoles read 330 to 460 MB/s, and less than one core of the busiest machine was idle.

| `coast+late`, the same seeds and machines | limit | ours |
| --- | --- | --- |
| picture p99, ms | 500 | **750, 712, 1122** |
| pictures missed, of 24,600 | 0 | **6,** 0, 0 |
| latest revision, s | 2 | **4.2, 2.9, 3.3** |
| latest final, s | 12 | 11.9, 11.6, 11.2 |
| acknowledgement p99, ms | 100 | **409, 325, 351** |
| `retry`, % | 0.01 | **0.26, 0.015, 0.14** |
| cores | 2 | **2.07,** 1.98, **2.12** |
| peak MiB | 2048 | 1719, **2252, 2305** |

A first attempt sent nothing, because we gave it a start that had passed. These runs were not scored, and we did not run `baseline` on this load, or plain JSON sites. [fault-checking.md](superseded/fault-checking.md#on-separate-machines) has what failures cost on machines of this kind.

**These machines vary, by up to a factor of two.** The tunnels that carry their traffic take 0.6 to 1 core besides the node's. So compare columns, and not this table with the [earlier one](#earlier-on-slower-machines).

### Earlier, on slower machines

`446813c` missed at least one limit in every run, on machines that had less than one core idle and up to 0.6 stolen. Most of the difference from the table above is the machines, for `baseline` was far slower there too.

| the coast, with 400 consoles | limit | ours, six runs | ours, plain JSON sites, three | `baseline`, three |
| --- | --- | --- | --- | --- |
| picture p99, ms | 500 | 478 to **992** | 481 to **985** | **1030, 1053, collapsed** |
| acknowledgement p99, ms | 100 | **245 to 1364** | **447 to 898** | **2078, 2626, never** |
| `retry`, % | 0.01 | 0 to **0.67** | 0 to **3.5** | **2.2 to 83** |
| cores | 2 | 1.88 to **2.39** | **2.12 to 2.40** | **2.02 to 2.41** |
| peak MiB | 2048 | 1744 to **3893** | 1737 to **3110** | **4410 to 5936** |

With one node killed, the worst picture took 0.9, 1.0 and **2.5 s,** and the last of those runs left 8,355 reports unanswered. Late links with ten readers of revisions overloaded every cluster, in both versions:
in the one run that gave figures, ours missed 2.2% of pictures and never answered 17% of reports, and `baseline` 24% and 93%. [short-of-cores.md](superseded/short-of-cores.md) and [speed-lean.md](speed-lean.md) came of that.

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
- **These figures need cores to spare.** [short-of-cores.md](superseded/short-of-cores.md) and [overload.md](overload.md) have what happens without them, and after an outage.

The changes are in [speed-stalls.md](speed-stalls.md), [speed-memory.md](speed-memory.md) and [speed-who-computes.md](superseded/speed-who-computes.md).
