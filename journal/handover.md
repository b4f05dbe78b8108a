# Past a panic, and on to new rules

*The handover has since been replaced by [one snapshot](one-snapshot.md).*

**Outcome.** A step that panics stops the pictures and nothing else, until an administrator logs a `skip`. New rules begin from a small handover in JSON and the acts logged since.
Both start the fusion from nothing and give the vessels their old ids back by their labels.

## A panic

Every replica runs the same steps. So a panic used to end every node, and again at each restart, and with them the logs: no report could be saved, and no act logged to get past it.

| option | why not |
| --- | --- |
| start the memories again by themselves | a step that panics each second would give a new, thin picture each second, and nobody would be told |
| a `skip` that names the bad second, and makes the pictures after it again | every reader of the log must look ahead for it: a replica, history and `fuse`. And rarely does anybody know which report was to blame |
| **the panic is the step's result, and `skip` acts from where it is logged** (kept) | the seconds in between never get pictures |

These were settled by argument. As a result, a panic is as much a function of the log as a picture is. It has a digest, so a replica that panics alone is outvoted, and takes the others' checkpoint.
It goes into checkpoints, so history is still written, the log is still trimmed, and a restart after an hour's stall replays seconds. The watch keeps the acts that it could not read, and reads them after the skip.

Two things were easy to miss. A panic on one of the step's helper goroutines cannot be recovered by the step, so `parallel.Ranges` carries it back. And `/readyz` must fail while pictures stall,
yet a load balancer that obeyed it would then lose the reports that we can still save: hence `/readyz?for=reports`.

A step that never ends, or takes all the memory, is not caught. The counts in [limits.md](limits.md) are what stands against those.

## New rules

A program holds one set of rules, and cannot read another's checkpoint. An upgrade therefore renamed every track and lost the notes and alerts, and if all nodes were stopped for it, the sites that had been added too.

| where the handover comes from | why not |
| --- | --- |
| the old program logs it as it stops | the last node to stop has no majority, and one that is killed logs nothing |
| it is kept in history, with each checkpoint | in a rolling upgrade it is up to half a minute old, while a replica that has a fresh one is still running |
| **whichever replica has the newest writes the restart record** (kept): one that still runs the old rules, from memory, or else a new one, from a file written every 20 s | after a kill, ids and alerts younger than the file are lost |

What people did is never lost with it, since the new rules replay every act logged after the handover. A test reads a handover of the first form, from a file that must never be written again.

Nobody gives verdicts while the new rules take over. They must know two minutes of repeats, and to judge those again would take about 8 s for the coast, by the figures in [restart.md](restart.md).
So they recall the old program's ledger files, if a sample line has the same digest in both programs.

## What was measured

The test builds a second program, whose rules trust no site to within 25 m and panic at one label. Under the checker's load it adds a site, quarantines and releases another, and upgrades one node at a time.

With the strait's 3,200 vessels and the 60 m that the second program had at first, the new rules were current 0.54 s after the restart record, and the worst picture took 0.6 s. On the same
machine when it was three times as busy, the worst took 5 s. No promise of safety was broken in either run.

**At the full coast's load the upgrade failed,** in the one run that got that far, on a machine with few cores to spare. The handover (870 kB) was logged, but the two new replicas were not current 88 s later, and became so within 2 s of the load's
end. So they were never far behind, but a replica shows nothing until it is within 0.7 s of the present with no step waiting. We did not find out whether that was the machine or the takeover. The old node was meanwhile replaying its own rules
every few seconds, which has been mended. `TRIAL_SCENARIO=coast` repeats the run.

What the handover itself keeps was measured offline, by taking over under the same rules and comparing with a sector that ran on. One seed each:

| | handover | to pack | tracks, first second | tracks, 13 s later | ids as in the other sector, then |
| --- | --- | --- | --- | --- | --- |
| the coast | 860 kB | 87 ms | 12,276 for 12,012 | 12,009 for 12,009 | 99.8% |
| the strait | 430 kB | 45 ms | 3,204 for 3,201 | 3,201 for 3,200 | 99.9% |
| the bay, with real hulls | 61 kB | 6 ms | 855 for 778 | 774 for 767 | 94% |

The first second shows some clutter and doubles that the old memory had learned to leave out.

## Limits

- The new memories have learned nothing about the sites, and know only the last 10 s. A vessel that is reported less often is missing until its next report, and keeps its id only if that comes within 30 s.
- The open seconds are judged again by the new rules. If those refuse what the old accepted, the report is kept but not merged.
- The checker holds one set of rules too, and so recomputes no final after an upgrade. `fuse` cannot give the ids that came with a handover.

## At the full coast

The first two tries of a rolling upgrade under the full load did not finish: one node never caught up, and once the checker ran out of time. With [quicker restarts](catching-up.md) it passes:
`TRIAL_SCENARIO=coast go test ./internal/trial/live -run ChangeUnderLoad`, once, on 16 cores of a busy machine. A site was added, another quarantined and released, and the three nodes upgraded in turn.
Every row of safety was kept, over 14.9 million reports, and the old pictures were still served. Of 11,794 tracks under the new rules, 11,711 had their old id.
**The deadlines were missed:** the worst picture took 3.5 s, and 330 timely reports were refused. We did not trace when.
