# One coast on three nodes: what it costs now

`e67ab8d` against the tag `baseline`, in turn, on seeds 101 to 103:

```
coastpic bench --cores-per-node 4 --seed 101 --seconds 45
coastpic bench --cores-per-node 4 --seed 101 --seconds 40 --json-sites --json-consoles
coastpic bench --cores-per-node 4 --seed 101 --seconds 40 --scenario coast+late --revision-consoles 10
```

**The nodes were on one machine,** an otherwise idle virtual one with 32 AMD EPYC threads. Each was pinned to four, and they shared a
disk and spoke over loopback. [scale.md](scale.md) has separate machines. **The runs are short:** 30 or 25 s after 15 s of warm-up.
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

## A second round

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
