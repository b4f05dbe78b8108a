# P-2 After long outages, the sites' repeats kept the cluster down until they stopped

**How it showed.** With 2 cores a node and the full coast, two outages of 35 s left 17,000 scans that the sites sent again every 2 s. No picture came again while the load lasted.

**Causes.** We profiled every node by stage, and noted its figures each second. There were six, and each hid the next.
1. **Nobody could connect.** Each waiting scan dials by itself, so thousands call at once, and a client that busy takes seconds over a handshake. A node closed its oldest stranger for each newcomer, so none lasted long enough,
   and each called again at once. We saw idle nodes take 1,000 connections a second for over a minute, and no request.
2. **Even the heads of repeats took half of a node,** and nearly all of a lone survivor: 0.4 ms each, here. To allow a site only 48 requests merely turned the rest into more calls.
3. **All three nodes ran the same steps,** on the cores that the backlog needed. With little to spare, none gained on the present.
4. **History took a sixth of the node that was furthest ahead.** And a node that had leapt over some steps ran them all again to write their history, holding a whole outage's steps in memory meanwhile.
5. **The collector took a sixth of a node.** Our other fixes made the full coast keep more alive, so the heap's budget left only the least room for garbage. Late steps then made history pile up, which left less still.
   A resting replica has no late steps, so it never got the room of one that catches up. Half the coast, on which we had looked for the cause, never nears the budget.
6. **History gave way only until it was 100 s behind,** which two outages alone make it. And its repeated steps took a fifth of the foremost node, and ran on in the minutes after.

**Fix.**
- **A crowd gets through.** The oldest stranger has an even chance to stay, one that has sent nothing is charged less, and 300 handshakes a second are answered, not 50 (`node/connections.go`, `handshakes.go`).
- **A node takes 768 late scans at a time, and parks the other sites** (`gateway/backlog.go`, `throttle/park.go`). A parked connection is not read, and its client is told that it may open any number of requests, so it does not dial.
  Sites are released in turn. A lone survivor now spends 0.6 cores on the storm, where it spent all that it had.
- **Only the foremost replica runs the steps,** and it is spared the backlog. The others rest, log the backlog and leap to its bookmarks (`replica/rest.go`).
- **History gives way to late steps,** is written by the replica that ran them, and lets go of each step that it must repeat. Steps that are catching up have a minute to themselves, unless history is five minutes behind (`archive/behind.go`).
- **The heap's budget is 1,700 MiB, not 1,550.** A node whose steps have been late or at rest within the last minute may go to 3,230 (`process/heap.go`).
- **A late scan that repeats nothing is judged unread,** and a burst of up to 32,000 late reports does not wait for the steps.

A scan is still admitted by its head, before its body is sent (`throttle`, `gateway/door.go`), and bodies are still left unread while no verdicts come (`gateway/stall.go`).
Gone are the limit of 48 requests, the cutting of spare connections and their charge, the narrower door in a storm, and the writer's pause of 8 s.

**The figures.** These are runs of `make/outages`: the full coast, 2 cores a node, on an idle machine. The times are from the end of the second outage, and the limits are 60 s and 4,096 MiB.

| program | addresses | pictures late for | acknowledgements late for | timely reports refused | peak MiB |
| --- | --- | --- | --- | --- | --- |
| bd2a8d3, d5270b5 | | for good | | | |
| cae695b, with causes 1 to 4 mended | one | **76 s** | 55 s | 45% | 3,883 |
| | many | **89 s** | 54 s | 40% | 3,804 |
| | one | 51 s | 54 s | 37% | 3,531 |
| 538bb5b, with 5 and 6 too | one | 42 s | 30 s | 37% | 3,981 |
| | many | 39 s | 54 s | 34% | 3,689 |
| | one | 34 s | 54 s | 35% | 3,609 |
| b75de57 | one | **64 s** | 37 s | not noted | 3,851 |
| | many | 26 s | 15 s | not noted | 3,591 |
| | one | 29 s | 14 s | not noted | 3,692 |
| c2bebd6, the last | one | **73 s** | 27 s | 38% | 3,926 |
| | many | 42 s | 14 s | 34% | 3,770 |
| | one | **67 s** | 17 s | 35% | 3,898 |

In the last two of 538bb5b, acknowledgements were back after 17 and 15 s, but for one second. In that second a simulated site's link returns and it sends a burst of late scans, which waited for the steps, half a second for every few.
b75de57 mended that, and made the larger budget a firm one, since 3,981 MiB left no slack. In the first run of 538bb5b, pictures were also late for 3 s before any outage ([P-5](P-5-deadlines-need-cores.md)).
The first run of b75de57 missed the limit. Its host kept the machine's cores waiting for 20 s in all, which may be why.

The other runs were on a machine that other work had made up to twice as slow, from minute to minute, so they say little about each other. Most had a profiler. On half the coast, with 2 cores a node:

| program | pictures late for | acknowledgements late for | peak MiB |
| --- | --- | --- | --- |
| before, on 3 cores | the 60 s that were left | 47 s | 2,341 |
| a crowd gets through; replicas rest | the 60 s that were left | 54 s | 2,488 |
| and sites are parked | the 60 s that were left | 54 s | 2,285 |
| and history gives way; many addresses | 46 s | 30 s | 2,248 |
| the same, but the survivor had leapt | **65 s** | 54 s | 3,809 |
| causes 1 to 4 mended, twice | **the 80 s that were left; 64 s** | 53 s; 54 s | 2,946; 2,696 |
| most of the fix for 5 and 6, in a quieter minute | 22 s | 16 s | 2,142 |
| all of the fix, on a machine so busy that pictures were 4 s late before any outage | **the 90 s that were left** | 44 s | 2,601 |

The full coast ran there once with nearly the code of 538bb5b. Its pictures were 6 s late before any outage, and **did not come back** in the 75 s that were left. Acknowledgements took 55 s, and a node 3,832 MiB.
A run before the writer was chosen as it is now, with a starved load, reached 6.2 GiB.

**What we got wrong.** Releasing parked sites whenever there was room let them all go at once, since their scans come seconds later. And a backlog goes from node to node in a herd, so two nodes of three stood idle until some of it was refused at once.
We suspected the silent seconds of an outage, but each costs under a third of an ordinary one, spread over every stage. We cleared the collector, from a profile of half the coast.

**Cost.** A parked site's fresh scans do not reach that node either, for up to 30 s. While replicas rest, for up to 90 s, they are not ready, and nobody checks the foremost one's finals. History can be 100 s late, and after outages five minutes.
A node takes about 150 MiB more, and one that is short of cores up to 1.5 GiB more.
On a narrow connection a scan of over 5 KiB takes one more round trip. A replica's status has two more fields.

**Limits.** The head of a body in zstd shows nothing, and nor does JSON that has `time_ms` after its tracks, so such sites are never parked. Nor is HTTP/1.1, which only the ration of handshakes slows.
If the replica that ran some steps dies before it has written their history, another repeats them, in about a gigabyte more. [P-5](P-5-deadlines-need-cores.md) has what comes of that on nodes with no cores to spare.

**Attacked.** By reading, we found that replicas would rest behind one that still sent its status but computed nothing, such as one cut off from its log, until their queues filled. They now wait 5 s for it.
And one that was far behind in reading its log did not rest, as its steps kept up with that. Both are mended.
On half the coast we then killed the foremost replica 7 s after the second outage, and 14 s later froze the next for 10 s. Each time a resting one took over, and pictures were on time 35 s after the last fault.
We stopped that run's audit after seven minutes, so it gave no verdict. With the checker reading old pictures, a node reached 4,479 MiB.
We did the same to a quarter of the coast, on one core a node, with outages of 25 s. The nodes had more cores from 50 s after those. The checker found all 18 promises of safety kept, history and the offline finals among them.
One id in 421,673 changed without `was`, across the second outage's gap in the reports. We did not trace that.

**Tests.** `TestSomeOfACrowdThatKeepsCallingGetThrough`, `TestAParkedSiteCostsNothingAndHasItsTurnLater`, `TestAnOverloadedNodeBoundsTheRepeatsThatItIsSent`, `TestAWriterLeavesLateStepsAMinuteToCatchUpButNotForEver`,
`TestABurstOfLateScansDoesNotWaitForLateStepsButAFloodDoes`, and those of `replica/rest_test.go` and `process/heap_test.go`. `TestABusyClusterIsBackWithinAMinuteOfTwoOutages` is the live run, and needs `-full-load`.
