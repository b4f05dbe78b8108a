# Baseline: the first run of the full coast

**Outcome.** The untuned coast kept its promises, but missed the target for pictures (646 ms at p99, against 500) and took nearly 4 GiB a node.

*These figures are of an early commit of [the first version](README.md#the-first-version).*

Commit `45b7fcf663878bf19b1214958b9b617d5132df1e`, tagged `baseline`. Nothing had been tuned for speed, and the
fusion had not been tuned for accuracy. Later versions are measured against it with the same command:

```
make bench-coast CORES_PER_NODE=4
```

That is three nodes, each pinned to four cores, under the `coast` scenario with seed 1: 240 sites sending Protocol
Buffers, and 400 consoles on the compact stream (10 on everything, 100 on the strait, 290 on about 500 vessels).
A minute is measured after 15 s of warm-up. [the page on load](../internal/trial/README.md) defines each figure.

The machine was a virtual one with 32 Xeon cores and 128 GiB. The three nodes shared one ext4 disk and spoke over
loopback, so the figures hold no network delay. Other work was running, on any core (load average about 10).

## What it printed

```
coast, seed 1, 1 of 1 shares: 60 s measured, 122038 reports a second, 400 consoles reading 19.7 MB/s

delay                        count   missed   p50        p99        worst
picture                      24000   0        172 ms     646 ms     947 ms
picture, strait's consoles   6000    0        187 ms     807 ms     929 ms
final                        960     0        10552 ms   10940 ms   10959 ms
acknowledgement              14627   0        8 ms       596 ms     1180 ms
sending, behind schedule     14627   0        0 ms       7 ms       30 ms

process     cores   peak memory
n1          1.37    4001 MiB
n2          1.40    3886 MiB
n3          1.37    3861 MiB
this load   0.38    733 MiB

verdicts: 7167780 accepted, 129453 duplicate, 0 conflict, 25019 late, 29 invalid, 0 unanswered; 29079 were due over 10 s late
sites failed over 0 times, consoles 118 times; 0 versions went back
the first failure: http://127.0.0.1:20626: silent for 1.5s
```

A trial run two minutes earlier, on a busier machine and with the links' outages at other times, was much the same:
picture delay 171 / 583 / 976 ms (p50 / p99 / worst), acknowledgement 10 / 653 / 1,776 ms, 1.43 to 1.49 cores and
3,882 to 3,927 MiB for each node.

## What it shows

- **It misses the target of 0.5 s at p99,** with 646 ms, and 807 ms for the strait's consoles. No second was skipped, every
  picture came within the promised 2 s, and every final within 12 s.
- The nodes used a third of their cores, and the median is 172 ms, of which 100 ms is the grace before the cut. So the
  tail looks like stalls and not like a lack of throughput. Acknowledgements have the same tail, which points at
  something that both share, such as the disk or the garbage collector. We did not find out which.
- Nearly 4 GiB for each node is a lot for a coast whose offline fusion keeps under 0.8 GiB alive.
- Consoles changed node 118 times with no node down. The client gives up on a stream after 1.5 s of silence, so a picture
  half a second later than the one before is enough.
- The 29 invalid reports are simulated tracks that stray outside the coast's bounds; `coastpic fuse` refuses the same number.
- This run failed no node, and did not score the pictures.
