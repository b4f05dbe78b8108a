# P-2 After long outages, the sites' repeats kept the cluster down until they stopped

**How it showed.** With 2 cores a node and the full coast, two outages of 35 s left 17,000 scans that the sites sent again every 2 s. No picture came again while the load lasted.

**Cause.** Every brake on repeats worked on connections, and HTTP/2 needs no new ones. A node received each repeat whole before it decided anything, and that took the cores
that the replay needed. Late scans had a sixteenth of the queue, so the backlog did not drain.

**Fix.** A scan is admitted before it is paid for.
- **Only its head is sent.** A connection on which a scan has had to wait is *narrowed* (`internal/cluster/throttle`): the client may have 48 requests open, and send 5 KiB of each until the gateway reads on.
- **The head says how old it is.** Scans over 20 s old wait unread at a door of their own, which in a storm lets one of each site through (`gateway/door.go`). Fresh ones never wait behind them.
  The last to come goes first, since its site will wait longest for the answer.
- **The backlog is drained in bulk.** In a storm late scans get three eighths of the queue. At other times they give way to the steps.
- **Nobody gets round it.** A connection that a site opens beyond its 48 requests is cut, and its address pays more for handshakes. A node that cannot yet check tokens holds its refusals back too.

**What we got wrong.** At first late scans gave way to the steps in a storm too. Pictures came back, but an eighth of the backlog or more was left after 100 s, and acknowledgements stayed slow.
To be sent only the head of a scan still costs about 0.2 ms, every 2 s, and to log it costs the cluster about 2 ms, once. So the cheapest thing to do with a backlog is to be rid of it.

**The figures** are of `make outages`, on 12 cores of a machine whose other 20 were busy. The times are from the end of the second outage.

| program | addresses | pictures late for | acknowledgements late for | timely reports refused | peak MiB |
| --- | --- | --- | --- | --- | --- |
| bd2a8d3 | one | the 100 s that were left | the same | 91% | 6,560 |
| with the fix | one | 38 s | 30 s | 33%, and the outages were 36% of the time | 4,002 |

**Cost.** On a narrow connection a scan of over 5 KiB takes one more round trip. A connection is narrow for its first 5 s, and for 5 s after a scan on it has waited or been refused.
A scan that has waited 4 s at its door gets a 503 that lists no reports.

**Limits.** The head of a body in zstd shows nothing, and nor does JSON that has `time_ms` after its tracks. Such scans share the fresh ones' door, which is eight wide.
A client that repeats more than 48 scans at each node gets its fresh ones through only by chance, until its backlog is shorter.

**Tests.** `make outages`; `TestAnOverloadedNodeBoundsTheRepeatsThatItIsSent`, in which a node is now sent about 520 a second where it was 1,493; `TestABacklogWaitsUnreadAndHoldsUpNoFreshScan`; and those of `throttle`.
