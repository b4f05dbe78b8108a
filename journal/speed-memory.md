# From 3.9 GiB a node to 1.9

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
files, which changes what a loss of power leaves behind. It was done later: [log-cost.md](log-cost.md).

## The collector's pace

A fixed limit would make a node that needs more do little but collect. So the room for garbage shrinks as the heap nears 1,700 MiB, to no less than 30% of what is alive.
`GOGC` or `GOMEMLIMIT` turn this off. It is paid for in processor time: the collector took 6% of a node before, 16% at first, and about 8% once less was allocated.

The room stays at 30% however large the heap. An overloaded node, whose queues are full, then spends a fifth of its time collecting, just when it
has none to spare. We meant to let the room grow again past about 1.8 GB alive, but only the comment was changed (`2109ae5`).
