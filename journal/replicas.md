# Replicas: verdicts, staleness, dissent and changes of rules

**Outcome.** Any replica may give a verdict. One that is behind, or that a majority contradicts, stops answering. The rules change when a majority of the replicas has the new ones.

*Written for [the first version](README.md#the-first-version). There are no seams now, and a change of rules is [a handover](handover.md). The rest still stands.*

These were settled by argument and by tests on real processes. Where no figure is given, the other option was not built.

## How a gateway learns a verdict

A verdict is a function of the log, so a gateway knows only the record's sequence when the append returns. It could be told by the
leader, but then a leader that dies between commit and answer takes the verdict with it, and the site gets `retry` for a report that is saved.
Every replica has the same verdicts, so the gateway asks its own node's for 50 ms, and then all of them at once, and takes the first answer. A
frozen or lagging replica costs 50 ms, with no detection of failure. Nodes without logs use the same path.

A report near a seam is acknowledged only once its copy is in the neighbour's log. If that fails it reads `retry`, although it is saved at home: the
site sends it again, and the duplicate is copied. To say `accepted` would leave the neighbour without it for good.

## When a replica may answer

It starts answering when it is within 700 ms of the present with no finals queued, and stops at 2.5 s behind. The gap between the two keeps a change of
leader from putting every replica out of service. The check reads the clock on each request, because a process woken from a pause serves requests before its timers run.

That is not enough for the export of reports, which people use to check that something was saved: a replica 2 s behind would leave out an acknowledged report.
We saw this by reading, not in a test. An export now logs a tick first and waits to read it, which needs no clock at all.

## Dissent

Replicas tell each other their last four finals' digests. One that a majority contradicts stands down, and recovers from the others' history. If all three differ, nobody stands down: that is
a fault of determinism, and a picture with an alarm is better than none. The test plants a report that was never logged in one replica's memory.

The limit: only finals are compared, so a corrupt replica can serve wrong open revisions for the 11 s until its first wrong final.

## A changed program or coast file

| option | why not |
| --- | --- |
| refuse to start unless the log's rules match | there is then no way to upgrade but to delete the logs |
| the newest node's rules win | one node with a stale file takes the cluster over |
| an administrator's command | safe, but `up` on an edited coast file would hang, and a rolling restart would stop halfway until somebody typed it |
| **a majority of the replicas** (kept) | two wrongly set up nodes of three do change the rules |

What is kept across the change is in [handover.md](handover.md). The change is a record, so every replica begins the region anew at the same place. With three nodes restarted together on a coast with a site and a region more, `up` took 3.4 s, against 1.1 s for a new cluster.

Our first version warmed the new region up on the last 15 s of the log, which holds every report that can still count. It was wrong twice. A replica whose
log had been trimmed warmed up on less and would have given other pictures, and a repeat older than 15 s read `late` in place of `duplicate`. The region is now warmed from history.
