# What one site's bytes may cost a gateway

**Each site has an allowance of 32 MiB on each node, and a request is charged to it before it gets any memory.** The worst
bodies that we could think of now grow a node by 60 to 120 MiB, where they grew it by up to 1.5 GB.

## The problem
There were limits on a body's size, on a site's reports a second, and on all bodies together. Each counted the wrong thing
somewhere. A name had no limit, and went on into three logs. An empty report is two bytes when sent, 200 when decoded and
over 100 in the answer. A JSON report without a label was not counted at all. A refused request paid for nothing, though it had been
unpacked. And an answer was held for as long as its site did not read it.

`TestOneSiteCannotTakeTheNodesMemory` sends such bodies, and reads no answer. This is the growth of the live heap, in MiB.

| 12 requests, unless it says | each, bytes | 901194a | now |
| --- | --- | --- | --- |
| names of 1 MiB | 13,308 | 180 | 34 |
| 249,000 empty reports | 546 | 284 | 3 |
| 32,768 empty reports (100 requests) | 127 | 358 | 27 |
| 249,000 of `{}` | 811 | 642 | 8 |
| labels that JSON must escape | 28,882 | 1,193 | 39 |
| zstd that names a wide window | 1,683 | 418 | 26 |

## What bounds it
- **Memory.** A request is charged for its buffers and for the longest answer that it could need, until that answer is written.
  A site that is over its allowance waits, and then gets a 503. Answers are written in pieces, and echo at most 1,024 bytes of a label.
- **Time.** A site may be charged 32 MiB a second, whatever becomes of the requests. It unpacks one body at a time.
- **The queue.** A scan has at most 32,768 tracks, half of the queue, and a site that holds a quarter gets no more.
- **Decoding** stops at the number of reports that was paid for. Two traps were found by reading: `"tracks"` given again and again
  took quadratic time, and `particulars` given again and again took 120 bytes for every two.

## What was tried
One node of three, on a busy machine, with 64 connections sending without a pause, beside an honest site of 500 tracks. The figure is
the growth of the node's resident memory, which includes garbage. The honest site was never refused, and waited 30 ms at most.

| | names of 500 kB | labels to escape |
| --- | --- | --- |
| 901194a, with only 12 connections, 4 s | 1,536 | |
| the allowance; eight bodies unpack at once; a site may save up 16 s | 193 | 179 |
| one body unpacks at a time | 144 | 127 |
| the same, but large buffers are kept for use again (6 s) | 347 | 145 |
| **one at a time, and it may save up 4 s (kept)** | 116 | 102 |

We expected that keeping large buffers would save garbage. But nobody is charged for a spare one, and each doubles the heap that
the collector allows. Eight bodies that grow side by side share the allowance, so that none fits and all their memory is wasted.

A site's worst use of the processor was 1.4 cores in those ten seconds, with JSON made of `NaN`s.

## The price
A site of 12,000 tracks in JSON is charged 6 to 10 MiB a scan, so it can work off a backlog at only 3 to 6 scans a second on each node.
A 503 from the allowance lists no reports, because the body was not read. What accepted reports cost the log and the tracker is not bounded here.
