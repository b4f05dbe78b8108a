# From 3.9 GiB a node to 1.9

**Outcome.** Reports without pointers, records of half the size and fewer kept revisions took a node from 3.9 GiB to 1.9.

*The figures here are of [the first version](README.md#the-first-version), and some of the code that they measure has gone.*

A heap profile of the full coast showed 1.85 GB alive, and Go lets the heap grow to twice that.

| alive | before | after | what changed |
| --- | --- | --- | --- |
| reports, with their strings | about 700 MB | about 370 MB | see below |
| JetStream's block buffers | 490 MB | 300 MB | smaller records, and more frequent collections |
| recent pictures in binary | 110 MB | 60 MB | only the leader has revision 0 |

**Reports** were held three ways. The region's own were made free of pointers (`d3c5ade`). A revision that nobody has read pins ten seconds of reports
from before it, and was kept for up to 14 s; under load, one that has been superseded now goes after 3 s, and comes from history if it is asked for. And the history's writer kept ten
seconds of decoded scans to sort them; it now rounds each report as it comes, to 88 bytes from 168 (`805be87`).

Our first version of the second change ran its loop backwards, and so sized the window by the oldest picture, which was empty. Nodes grew to 5 GB, and we
first blamed the wrong commit.

## Smaller records

Copies of records inside JetStream were about a third of all that a node allocated. Most numbers are short in decimal, so `packed` writes them as
digits and places whenever that gives back every bit. From `go test -bench . ./internal/cluster/packed`, writing once and reading three times:

| sites send | Protocol Buffers | packed |
| --- | --- | --- |
| rounded numbers | 143 bytes, 1,105 ns | 62 bytes, 1,057 ns |
| every float64 in full | 143 bytes, 1,120 ns | 145 bytes, 1,308 ns |

Sites that do not round gain nothing, and we have not measured a node's memory under them. We expected a saving in processor time too, and saw none that stood out from the noise.

Smaller blocks would have shrunk the buffers for any sender. No option gives less than 4 MB, and to reach in would spread unsynced writes over more
files, which changes what a loss of power leaves behind. It was done later: [log-cost.md](superseded/log-cost.md).

## The collector's pace

A fixed limit would make a node that needs more do little but collect. So the room for garbage shrinks as the heap nears its aim, at first 1,700 MiB, to no less than 30% of what is alive.
`GOGC` or `GOMEMLIMIT` turn this off. It is paid for in processor time: the collector took 6% of a node before, 16% at first, and about 8% once less was allocated.

The room stays at 30% however large the heap. An overloaded node, whose queues are full, then spends a fifth of its time collecting, just when it
has none to spare. We meant to let the room grow again past about 1.8 GB alive, but only the comment was changed (`2109ae5`).

## Later: 1.7 GiB

With the log's smaller blocks and the fusion's smaller ledger, we lowered the aim to 1,300 MiB. Nodes then peaked at 1,420 to 1,550 MiB, but cores
are the nearer limit, and the collector's cost goes with its room. We settled on 1,500 MiB, at which they peak at 1,610 to 1,730.

| alive, with late links and revisions | before | after | what changed |
| --- | --- | --- | --- |
| pictures in binary | 212 MB | 81 MB | a superseded revision goes after 3 s, even if it was read |
| pictures in JSON | 109 MB | 65 MB | a revision's goes 0.4 s after it was last wanted |
| zstd's windows | up to 72 MB | under 20 MB | Parquet's pool of encoders, 8 MB each, is now one with a window that fits a page |

Each figure is from one heap profile. The history's open groups still take up to 140 MB. Groups of 5 s would halve that, for 1.7 bytes a report, which history cannot spare.
