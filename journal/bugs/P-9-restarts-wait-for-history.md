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
| after, with the writers held still for four minutes | 30 s | 9 s | 8.7% | 3,886 |
| after, with pictures late before any outage | **the 94 s that were left** | 23 s | 14% | **4,541** |

In the first run after the fix, history mostly kept up, and only the last restart began ahead of it. With the writers held, a restart took 6 to 13 s to recover, and the last no longer than those before.
In one more such run it took 5 to 8 s. That run's other figures say nothing, since its load shared its cores and sent up to 35 s late.
The checker watched `bay` through ten faults with the writers held, and found all 18 promises of safety kept. No run had 4 cores a node.

**What is left** is [P-5](P-5-deadlines-need-cores.md). Steps that no replica has run cannot be passed over. A third of the coast, on one core a node, was killed 14 times with only 7 to 10 s between, too little to reach any bookmark.
Reports were accepted again 20 s after the last, but pictures did not come back in the 115 s of load that were left. And a node whose steps stay late can pass 4 GiB, as in the last row. We did not trace that. By arithmetic, a writer's queue grows by about 4 MB a second until it is full, beside its replay.

**Tests.** `TestARestartCostsNoMoreHoweverFarBehindHistoryIs`, and the others in `archive/ahead_test.go`.

**Attacked.** Two faults were found and mended, each with a test in the same file.
After an outage of over two minutes, a restart at the first bookmarks found no record recent enough to read, and failed every time: with all replicas down, for good. It now reads at least the stretch before.
And where the newest stretches were lost on every node, it rebuilt its ledger across the loss, and called repeats late. It now begins ahead only if the log has all that follows the seal.
Twelve random runs of three replicas, with 30 restarts of one or all, outages of up to 200 s, acts, hurries and trims, then gave the witness's verdicts, pictures and exports, and a sound chain.
A bookmark of records that an `admit` had given up was refused. An upgrade kept every verdict, but see [H-33](H-33-upgrade-while-history-is-behind.md). Divisions and restores were only read, not run.
