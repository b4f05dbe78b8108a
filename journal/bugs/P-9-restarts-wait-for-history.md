# P-9 After outages close together, each restart took longer, until no report was accepted

**How it showed.** Ten outages of 4 to 8 s, 25 s apart, struck the full coast under `--hard`, on 3 cores a node of a busy machine. From the fifth on, a restart took longer than the time between two.
No report was accepted for over 120 s, and a node reached 4,798 MiB.

**Causes.** History gives way to late steps, so no stretch was closed, and a restart depended on history in three ways.
1. It took only a bookmark of the stretch after the last closed one. So it read all the log since, and ran steps until its reading reached a newer bookmark.
2. When all the replicas were behind alike, none saved a bookmark, and the next outage undid their steps.
3. Once the writer's queue was full, after about four minutes, there were no bookmarks at all.

**Fix.** If a bookmark is over 30 s ahead of history, a restart begins with that bookmark's stretch (`archive/ahead.go`). It reads at most about 140 s of the log before it, to rebuild the ledger.
A bookmark lists where the stretches that are not closed begin, so nothing is searched. One writer replays what was passed over, once the present allows, and the others copy its stretches.
The bookmark is polled as before ([H-12](H-12-disputed-checkpoint.md)), and the log is still trimmed by seals alone. A replica that is behind saves a bookmark every 8 s, whatever the queue holds.

A restart still reads from the last closed stretch if a later one is disputed, if the rules have changed or the sector has divided since, or if none was ever closed.

**Cost.** Exports and trails of the time that was passed over get 503 until its history is written. That takes about a gigabyte more on one node.

**The figures.** `make outages-ten` with 3 cores a node, on a machine whose other work varied from run to run. The times are from the end of the last outage, and the limits are 60 s and 4,096 MiB.

| program | pictures late for | acknowledgements late for | timely reports refused | peak MiB |
| --- | --- | --- | --- | --- |
| before | **69 s** | 32 s | 19% | **5,439** |
| after | 14 s | 5 s | 2.5% | 4,088 |

In that run history mostly kept up, and only the last restart began ahead of it. So we also held the writers still, for four minutes. Each restart then took 5 to 8 s to recover, with history 45 to 225 s behind.
That run's other figures say nothing, since its load shared its cores and sent up to 35 s late.

**What is left** is [P-5](P-5-deadlines-need-cores.md). Steps that no replica has run cannot be passed over. A third of the coast, on one core a node, was killed 14 times with only 7 to 10 s between, too little to reach any bookmark.
Reports were accepted again 20 s after the last, but pictures did not come back in the 115 s of load that were left. And the memory has no slack: a writer's queue grows by about 4 MB a second, until it is full.

**Tests.** `TestARestartCostsNoMoreHoweverFarBehindHistoryIs`, and the others in `archive/ahead_test.go`.
