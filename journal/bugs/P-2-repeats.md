# P-2 After long outages, the sites' repeats kept the cluster down until they stopped

**How it showed.** With 2 cores a node and the full coast, two outages of 35 s left 17,000 scans that the sites sent again every 2 s. No picture came again while the load lasted.

**Cause.** Every brake on repeats worked on connections, and HTTP/2 needs no new ones. A node received each repeat whole before it decided anything, and that took the cores
that the replay needed. Late scans had a sixteenth of the queue, so the backlog did not drain.

**Fix.** A scan is admitted before it is paid for.
- **Only its head is sent.** A connection on which a scan has had to wait is *narrowed* (`internal/cluster/throttle`): the client may have 48 requests open, and send 5 KiB of each until the gateway reads on.
- **The head says how old it is.** Scans over 20 s old wait unread at a door of their own, which in a storm lets one of each site through (`gateway/door.go`). Fresh ones never wait behind them.
  The last to come goes first, since its site will wait longest for the answer.
- **The backlog is drained in bulk.** In a storm late scans get three eighths of the queue. At other times they give way to the steps.
- **While a sector gives no verdicts, a storm is left unread,** but for ten scans a second that find out when it does (`gateway/stall.go`).
- **A replica that is behind still saves a bookmark** every 8 s if a peer is far behind it, or away. Or a node that returns repeats all the steps of the outage that the survivor has run.
- **A crowd of new connections is rationed.** Otherwise each is closed to make room before its client can use it, and no request ever comes.
- **Nobody gets round it.** A connection that a site opens beyond its 48 requests is cut, and its address pays more for handshakes. A node that cannot yet check tokens holds its refusals back too.

**What we got wrong.** At first late scans gave way to the steps in a storm too. Pictures came back, but an eighth of the backlog or more was left after 100 s, and acknowledgements stayed slow.
To be sent only the head of a scan still costs about 0.2 ms, every 2 s, and to log it costs the cluster about 2 ms, once. So the cheapest thing to do with a backlog is to be rid of it.

**The figures** are of `make outages`, on 12 cores of a machine whose other 20 were busy. The times are from the end of the second outage, and the outages were 36% of each run.

| coast | program | addresses | pictures late for | acknowledgements late for | timely reports refused | peak MiB |
| --- | --- | --- | --- | --- | --- | --- |
| full | bd2a8d3 | one | the 100 s that were left | the same | 91% | 6,560 |
| full | the first three parts of the fix | one | 38 s | 30 s | 33% | 4,002 |
| full | those, and other fixes that cost the steps more, S-7's among them | one; many | **73 s; 76 s** | 52 s; 54 s | 35%; 34% | 3,900; 3,969 |
| full | and the storm left unread | one | **the 100 s that were left** | the same | | 3,366 |
| three tenths | bd2a8d3 | one | the 100 s that were left | the same | 89% | 2,818 |
| three tenths | the whole fix | one; many; one | 27 s; 25 s; 46 s | 16 s; 12 s; 54 s | 31%; 31%; 33% | 1,753; 1,730; 1,845 |

In the fourth row two nodes answered handshakes and got almost no requests, which is why crowds are rationed. The third is why a replica that is behind saves bookmarks.

**The whole fix has yet to pass on the full coast.** By the time that it was written, the machine's cores were over twice as slow, and 2 of them could not carry the full coast even with no fault.
One run of it there collapsed, and one on two fifths of the coast, which took nearly all the cores with no fault, was still 50 s behind after 40 s and was stopped. So we used three tenths:
72 sites, 3,600 vessels and 120 consoles, which took 1.3 to 1.4 cores of the 2, as the full coast had before. That says nothing of the limit of 4 GiB.

**Cost.** On a narrow connection a scan of over 5 KiB takes one more round trip. A connection is narrow for its first 5 s, and for 5 s after a scan on it has waited or been refused.
A scan that has waited 4 s at its door gets a 503 that lists no reports.

**Limits.** The head of a body in zstd shows nothing, and nor does JSON that has `time_ms` after its tracks. Such scans share the fresh ones' door, which is eight wide.
A client that repeats more than 48 scans at each node gets its fresh ones through only by chance, until its backlog is shorter.

**Tests.** `make outages`; `TestAnOverloadedNodeBoundsTheRepeatsThatItIsSent`, in which a node is now sent about 520 a second where it was 1,493; `TestABacklogWaitsUnreadAndHoldsUpNoFreshScan`; `TestWhileNoVerdictsComeAStormIsHardlyRead`; and those of `throttle`.
The bookmarks for peers and the ration of crowds have no test but the live run.

**Measured again, on an idle machine: it is not fixed.** `make/outages` ran three times each with the nodes of bd2a8d3 and of d5270b5, in turn, on the full coast with 2 cores a node and 14 for the load.
In none of the six did a picture come on time again in the 100 s that were left. bd2a8d3 refused 88 to 95% of the timely reports, and peaked at 3,996 to 4,263 MiB. d5270b5 refused 44, 83 and 87%, and peaked at 4,479 to 5,006 MiB.
In its two worse runs the load itself fell up to 9 s behind. Since then, a site is no longer charged for a starved node's slowness (see E-10); the runs were not repeated.
`TestABusyClusterIsBackWithinAMinuteOfTwoOutages` is that run, marked, and needs `-full-load`.
