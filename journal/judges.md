# Judges: verdicts that wait for no step

**Problem.** One goroutine applied the log, gave the verdicts and queued the steps. When that queue was full, or the replica began again from a snapshot, it gave no verdicts, and after 10 s a report is late for good ([P-1001](bugs/P-1001-recalled-recorder-stops-judging.md)).

| option | result |
| --- | --- |
| one replica gives up computing, so as to judge (`mustJudge`, as before) | it needs two replicas, and fails when that one is recalled: 4.4% refused |
| only recall one at a time | none refused in one run, but a full queue still stops the verdicts |
| a judge for life, beside the follower | not built. Every node would admit each record twice, always. Admission is most of a recorder's 0.3 to 0.4 cores |
| **a judge whenever the follower leaves the end of the log** | none refused in three runs of four. It costs nothing while all is well |

**How it works.** A judge is a copy of the follower's sector that has stopped cutting. The follower leaves one when its queue is full, or when its run ends so as to begin again. It relieves the judge once it has read as far, with half its queue free. A replica that is outvoted dismisses its judge.

- **A division.** Its time depends on the neighbours' watermarks, so a sector that has stopped cutting now reads those. The judge passes the fork, tells the nodes, and leaves a judge to the new half.
- **History** is told nothing. An export waits for the follower, which gives the same verdicts.
- **An upgrade ends it.** New rules judge only from the last snapshot of the old, and that needs all their steps. A first version began after the record that changes the rules had been read, and so would have judged on under the old ones. A judge now starts from the last record that was applied.
- **It carries no mail.** Letters need the batches and whereabouts that it drops, and notices need finals. So a sector whose live steps are a minute behind is `unheard` to its neighbours, as before.
- **It needs a follower first.** A node that has just started has no judge until it has opened a snapshot.

**Next.** If the judge kept the letters too, it could sit for life, and be what a recorder is now. The follower would then only compute, and need no queue.
