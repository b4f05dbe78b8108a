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

`e67ab8d` against the tag `baseline`, in turn, on seeds 101 to 103:

```
coastpic bench --cores-per-node 4 --seed 101 --seconds 45
coastpic bench --cores-per-node 4 --seed 101 --seconds 40 --json-sites --json-consoles
coastpic bench --cores-per-node 4 --seed 101 --seconds 40 --scenario coast+late --revision-consoles 10
```

**The nodes were on one machine,** an otherwise idle virtual one with 32 AMD EPYC threads. Each was pinned to four, and they shared a
disk and spoke over loopback. **The runs are short:** 30 or 25 s after 15 s of warm-up.
Each cell has the three runs in order, with the busiest node for cores and memory. Misses are in bold.

| | limit | baseline | now | JSON both ways | late links, and revisions |
| --- | --- | --- | --- | --- | --- |
| picture p99, ms | 500 | **687, 654, 619** | 205, 181, 188 | 370, 339, 370 | 263, 227, 230 |
| the strait's consoles | 500 | **835, 683, 645** | 206, 182, 189 | 377, 348, 397 | 265, 231, 232 |
| acknowledgement p99, ms | 100 | **1083, 556, 491** | 67, 67, 80 | **107, 104, 101** | **169, 153, 117** |
| cores | 2 | **2.10**, 1.71, 1.64 | 1.78, 1.66, 1.66 | **2.19**, 2.00, 1.99 | **2.91, 2.69, 2.50** |
| peak MiB | 2048 | **4106, 3749, 3727** | 1951, 1948, 1968 | 1909, 1908, 1890 | 1991, 1992, 1975 |
| latest final, s | 12 | 11.2, 10.8, 10.8 | 10.7, 10.7, 10.7 | 10.8, 10.8, 10.7 | 10.9 at worst |
| latest revision, ms | 2000 | | | | **2241, 2139, 2079** |

No picture was missed and no scan went unanswered. We did not record how many attempts were answered `retry` before they succeeded.
A revision's delay counts from the cut before it, so 1,000 or 1,400 ms of it is the grid; its p99 was 2066, 2005 and 1909 ms.

**Through failures,** two runs only. One node was frozen for 5 s, and later another was killed and started again after 4 s. The latest picture took
651 ms (seed 8, `4ce6b0e` and `2109ae5` before they were rebased) and 700 ms (seed 102). None was missed.

**Scored, with old pictures,** one run of 72 s. Revision 0 had an ANEES of 0.374, 99.95% inside the 99% ellipse, 0.843 of the oracle's error, 0.11% missed,
0.17% doubled and no track below the floor. We kept only the start of the score's table, so this says nothing of its other rows. Meanwhile eight finals of the busiest region,
27 to 48 s old, were fetched newest first in 0.93 to 1.31 s. With that extra work the run missed two limits: 104 ms for acknowledgements, and 2,241 MiB.

### A second round

`afda3a7` against `47e2ce8`, in turn on one machine like the above: seed 1, **one run** of 23 s after 14 s of warm-up for each cell. It includes the work on the
[fusion](speed-fusion.md), the [log](log-cost.md) and [bursts](speed-bursts.md).

| before, and after | limit | binary clients | JSON both ways | late links, and revisions |
| --- | --- | --- | --- | --- |
| picture p99, ms | 500 | 219, 235 | 372, 371 | 295, 206 |
| acknowledgement p99, ms | 100 | 69, 47 | **102**, 95 | **186, 133** |
| cores | 2 | 1.79, 1.60 | **2.16, 2.09** | **2.83, 2.34** |
| peak MiB | 2048 | 1988, 1728 | 1933, 1710 | 2013, 1633 |
| latest revision, ms | 2000 | | | **2210**, 1998 |

On the machine that we develop on, `afda3a7` took 1.76 cores with JSON and 1.99 with revisions, and acknowledgements had a p99 of 142 and 101 ms amid other work.

## What is still in the way

- **JSON clients are at the limit of two cores,** over or under it by the machine, and **late links with revision readers** are over it. No one part is large:
  with JSON, NATS takes 0.39 core, fusion about 0.3, history 0.17, and the kernel's copying to consoles 0.12.
- **A revision has no margin.** The grid takes up to 1,400 ms of its 2,000, and a stream must wait for the whole wave before revision 1.
- These runs end before the record of accepted reports is full, at 122 s.
- **Recovery from overload is slow.** With JSON both ways, and clients that resend after a fixed 1.5 s, we put all three nodes on one core for 8 s
  (`8fd6b53`). Acknowledgements were back to normal only some 20 s after that ended, and 2,921 of 9,748 scans were given up on. Decoding scans, mostly to refuse them, took
  a quarter of the node, and collecting garbage a fifth. We changed the collector's pace afterwards, but did not repeat the experiment. To refuse a scan unread
  would be cheaper, but could not name its reports.

The changes are in [speed-stalls.md](speed-stalls.md), [speed-memory.md](speed-memory.md) and [speed-who-computes.md](speed-who-computes.md).
