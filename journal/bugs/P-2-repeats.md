# P-2 After long outages, the sites' repeats kept the cluster down until they stopped (open)

**How it showed.** With 2 cores a node and the full coast, two outages of 35 s left 17,000 scans that the sites sent again every 2 s. No picture came again while the load lasted.

**Causes.** We profiled every node by stage, and noted its figures each second. There were four, and each hid the next.
1. **Nobody could connect.** Each waiting scan dials by itself, so thousands call at once, and a client that busy takes seconds over a handshake. A node closed its oldest stranger for each newcomer, so none lasted long enough,
   and each called again at once. We saw idle nodes take 1,000 connections a second for over a minute, and no request.
2. **Even the heads of repeats took half of a node,** and nearly all of a lone survivor: 0.4 ms each, here. To allow a site only 48 requests merely turned the rest into more calls.
3. **All three nodes ran the same steps,** on the cores that the backlog needed. With little to spare, none gained on the present.
4. **History took a sixth of the node that was furthest ahead.** And a node that had leapt over some steps ran them all again to write their history, holding a whole outage's steps in memory meanwhile.

**Fix.**
- **A crowd gets through.** The oldest stranger has an even chance to stay, one that has sent nothing is charged less, and 300 handshakes a second are answered, not 50 (`node/connections.go`, `handshakes.go`).
- **A node takes 768 late scans at a time, and parks the other sites** (`gateway/backlog.go`, `throttle/park.go`). A parked connection is not read, and its client is told that it may open any number of requests, so it does not dial.
  Sites are released in turn. A lone survivor now spends 0.6 cores on the storm, where it spent all that it had.
- **Only the foremost replica runs the steps,** and it is spared the backlog. The others rest, log the backlog and leap to its bookmarks (`replica/rest.go`).
- **History gives way to late steps,** is written by the replica that ran them, and lets go of each step that it must repeat.

A scan is still admitted by its head, before its body is sent (`throttle`, `gateway/door.go`), and bodies are still left unread while no verdicts come (`gateway/stall.go`).
Gone are the limit of 48 requests, the cutting of spare connections and their charge, the narrower door in a storm, and the writer's pause of 8 s.

**The figures.** The machine's cores were half as fast as when the bug was found: the full coast took 2.8 of them, and 2 fell behind with no fault. So we ran `make/outages` on half the coast, which takes three quarters of 2 cores.
The times are from the end of the second outage. Each row is one run, most of them with a profiler, and other work came and went.

| program | cores a node | pictures late for | acknowledgements late for | peak MiB |
| --- | --- | --- | --- | --- |
| before | 3, of which the host took a quarter | the 60 s that were left | 47 s | 2,341 |
| a crowd gets through; replicas rest | 2 | the 60 s that were left | 54 s | 2,488 |
| and sites are parked | 2 | the 60 s that were left | 54 s | 2,285 |
| and history gives way; many addresses | 2 | 46 s | 30 s | 2,248 |
| the same, but the survivor had leapt; one address | 2 | **65 s** | 54 s | 3,809 |
| all of the fix, on a machine so busy that pictures were late before any outage; one address | 2 | **the 80 s that were left** | 53 s | 2,946 |

So the backlog is now logged while the sites keep sending, but pictures were back within the minute in only one run of the last three. The foremost replica gains on the present only by what its cores have to spare.

**The full coast** ran three times at cae695b, on an idle machine, with 2 cores a node and 18 for the load. It came back each time, where bd2a8d3 and d5270b5 never had. But only one run was within the minute.

| addresses | pictures late for | acknowledgements late for | timely reports refused | peak MiB |
| --- | --- | --- | --- | --- |
| one | **76 s** | 55 s | 45% | 3,883 |
| many | **89 s** | 54 s | 40% | 3,804 |
| one | 51 s | 54 s | 37% | 3,531 |

Some pictures were late before the first outage: with no fault that code takes [1.9 to 2.1 cores](../cost-of-fixes.md#speed), where bd2a8d3 took 1.65. To win that back is what is left to try.
An earlier run, before the writer was chosen as it is now, and with a starved load, reached 6.2 GiB.

**What we got wrong.** Releasing parked sites whenever there was room let them all go at once, since their scans come seconds later. And a backlog goes from node to node in a herd, so two nodes of three stood idle until some of it was refused at once.
We suspected the silent seconds of an outage, but each costs under a third of an ordinary one, spread over every stage. The collector takes under a tenth.

**Cost.** A parked site's fresh scans do not reach that node either, for up to 30 s. While replicas rest, for up to 90 s, they are not ready, and nobody checks the foremost one's finals. History can be 100 s late.
On a narrow connection a scan of over 5 KiB takes one more round trip. A replica's status has two more fields.

**Limits.** The head of a body in zstd shows nothing, and nor does JSON that has `time_ms` after its tracks, so such sites are never parked. Nor is HTTP/1.1, which only the ration of handshakes slows.
If the replica that ran some steps dies before it has written their history, another repeats them, in about a gigabyte more.

**Tests.** `TestSomeOfACrowdThatKeepsCallingGetThrough`, `TestAParkedSiteCostsNothingAndHasItsTurnLater`, those of `replica/rest_test.go`, and `TestAnOverloadedNodeBoundsTheRepeatsThatItIsSent`. The writer's giving way has only the live run.
`TestABusyClusterIsBackWithinAMinuteOfTwoOutages` is that run on the full coast. It needs `-full-load`, and stays marked until it has passed.
