# Making a node cheaper

*The figures here are of [the first version](README.md#the-first-version), and some of the code that they measure has gone.*

We aimed to take a third off a node's work, so that three machines of four cores would have slack. **We took a tenth to a quarter off the dearest load, and little off the others.**
Slow virtual machines still miss the limit on acknowledgements, and at the last try late links with readers of revisions still overloaded them.

Runs on virtual machines are 30 s of the coast after 15 or 18 s of warm-up, on seed 1, with three nodes of 4 AMD EPYC cores and the load on a fourth machine. We had three such sets, A, B and C.
**The same work took 0.9 cores on one machine and 2.3 on another,** and one machine drifted by a quarter in ten minutes. Compare only neighbouring rows, and trust only what repeats.

## It was the machines, and no regression

`1703878` had once given a picture p99 of 272 to 365 ms, and later versions 478 to 992. In turn, on set A:

| | picture p99, ms | acknowledgement p99, ms | cores of the three nodes |
| --- | --- | --- | --- |
| `1703878` | 433, 339 | 199, 156 | 4.26, 4.31 |
| `5fcb909` | 412, 263 | 105, 102 | 3.90, 3.89 |

## Where a machine's time goes

One node of set A, by `perf` over the whole machine: 2.07 cores.

| | cores | | cores |
| --- | --- | --- | --- |
| NATS and JetStream | 0.38 | the kernel's threads for disk and network | 0.31 |
| fusion | 0.30 | the tunnel that carries the traffic | 0.24 |
| history and checkpoints | 0.20 | HTTP/2 and TLS, with the gateway's decoding | 0.13 |
| Go's scheduler | 0.11 | reading and admitting records | 0.10 |
| collecting garbage | 0.08 | all else | 0.22 |

It sent 12 MB a second to the other logs in 3,700 packets, 11 MB to consoles and 3 MB on the bus. So the log costs by the record, not by the byte: each is about nine messages and three syncs.

## The slow acknowledgements came every six seconds

We logged every scan that took over 60 ms. On set B, in a run as the code then stood, 30 of the 31 that took over 100 ms fell at the same moment of every sixth second. Then each region tells 15 others of its MMSIs, and **every replica sent
every handover**: up to 720 records at once, amid the finals, when a usual second has about 800. A comment called them few and small. Now the leader sends them, those of MMSIs 50 ms apart, and says so on the bus.
Another replica sends one only if it has not heard that in 700 ms (`d039912`). The slow scans that are left, on set C, are mostly in the 300 ms after revision 0 is cut, when it is drawn and sent to 400 consoles.

## Scans that leave together

[log-cost.md](superseded/log-cost.md) found nothing in holding each append for 10 ms. To hold the whole *scan* until a moment that all nodes share does pay, and it waits only once: its claim, its records
and its copies then travel with the other scans'. Cells are without, and with 25 ms.

| | cores of the three nodes | acknowledgement median, ms | p99 |
| --- | --- | --- | --- |
| set B | 3.58, 3.28 | 15, 32 | 105, 626 (one stall of 1.2 s, which we did not trace) |
| set C (the first run was being profiled) | 6.12, 5.66 | 51, 59 | 402, 185 |
| set C, later; two runs without | 4.86 and 5.25, 4.58 | 29 and 33, 42 | 135 and 152, 127 |
| one busy machine, JSON both ways | 5.15, 4.81 | 14, 33 | 205, 205 |
| the same again | 4.32, 3.95 | 8, 28 | 158, 169 |

It saves 6 to 13%, and costs a quick node 20 ms at the median. So a node does it only while it uses over 42% of its cores (`172f796`). **We measured it always on and always off, and not that switch on separate machines.**
One run with 50 ms, on set B, took 3.71 cores and had a median of 51 ms.

## Smaller things that we kept

| | before | after |
| --- | --- | --- |
| a picture's sources go from binary to JSON undecoded | 2,650 ns a track | 1,600 |
| the log's reader moves an index, not a slice | 940 ns a report, written once and read three times | 670 |
| a checkpoint is encoded a site at a time | 36 ms and 50 MB for the strait | 22 ms and 12 MB |
| history rounds from a table, and guesses the next label | 745 ns a report | 685 |
| huge pages: three nodes' cores on one busy machine, twice | 5.15, 4.32 | 4.74, 3.91 |
| the same on set C, where it is within the noise | 5.22 | 4.86, 5.25 |

Checkpoints are also packed one at a time, and the gateway decodes each scan in the last one's memory, which had been about a tenth of all that a node allocated. We did not time those two alone.

## Tried, and dropped

| | result |
| --- | --- |
| Collecting garbage in the lull after the finals, on all nodes together (`08b9445`) | **Harmful.** On slow machines Go had often begun already, and ours followed at once: two collections of half a second each, just when cores were short. We had landed it on the evidence of a quick machine |
| Pausing 1 or 2.5 ms after each write between nodes, in a changed NATS | 3.26 and 3.04 cores against 3.27; the median acknowledgement went from 5 ms to 9 and 16 |
| Four threads in place of twelve | 3.49 cores against 3.58, and a p99 of 147 ms against 105 |
| HTTP/1.1 in place of HTTP/2 | no gain |
| Gathering TLS records into large writes | no gain, but tried only on machines that were overloaded |
| Varints without branches, a second time | 5 to 20% slower. We had blamed the branches, and it was the slice |

Not tried: logging a seam's copies together with the home record. It would nearly halve the records, but a neighbour could then show a report that its home never accepted.

## In all

`5fcb909` against `1a000be`, in turn, on seeds 1 and 2, for 25 s after 15 s of warm-up. The three nodes and the load shared ten cores of a machine that other work kept at a load of 27 to 80, with `GOMAXPROCS=4`.
**The later commit also has the faster fusion, and the work on [short cores](superseded/short-of-cores.md),** and we cannot divide the gain between them.

| before; after | cores, busiest node | acknowledgement p99, ms | picture p99, ms | latest revision, ms |
| --- | --- | --- | --- | --- |
| binary clients | 1.22, 1.37; 1.20, 1.29 | 37, 69; 28, 40 | 174, 161; 153, 154 | |
| JSON both ways | 1.35, 1.46; 1.33, 1.44 | **130, 162; 137, 176** | 348, 397; 357, 426 | |
| late links, and revisions | 1.91, 1.98; 1.36, 1.51 | **162**, 85; 53, 59 | 182, 213; 159, 160 | **2031, 2103**; 1761, 1812 |

A third, shorter pair with late links gave 1.67 and 1.41 cores, with as many revisions read. JSON's acknowledgements have not improved. The load itself takes nearly a core there, in the same burst, so we do not know how much of that is the nodes'.

On set C, late links with readers of revisions overloaded the nodes in both tries, with 44% of reports answered `retry` in the one that ended. That was with the harmful collector, and without huge pages or
the gathering of scans. We did not run it there again.
