# One log and one fusion for a coast

**Outcome.** A coast is one sector: one log, one state machine, one write for a scan. Regions are only tiles cut from its picture.
Claims, copies, debts, courses, handovers, receipts, proposals, settlement and splits are gone. Their last commit is 901194a, and their entries are in [superseded](README.md#superseded).

## The problem

The first design gave each of 16 regions a log and a fusion of its own. On three nodes every node held all 16 anyway. Yet neighbours had
to agree on who accepts a report, who shows a vessel and what it is called, and two logs cannot be written together. Each mechanism
that closed one gap opened a smaller one. With no fault, revision 0 still showed some vessel twice in a third of all seconds. After an
outage, 71% of finals differed from an offline fusion of the accepted reports.

The design's prototype ran 901194a with the whole coast as one region, in turn with itself, three runs each on nodes of 4 cores:

| | 16 regions | one |
| --- | --- | --- |
| cores of the three nodes together | 4.8 to 5.2 | 3.1 to 3.3 |
| acknowledgement p99, ms | 53 to 60 | 24 to 28 |
| picture p99, ms | 164 to 186 | 247 to 269 |

So the price is a later picture, since one step has more serial work than sixteen small ones.

The real change then ran in turn with 901194a, once each, as `coastpic bench --scenario coast --seconds 55 --cores-per-node 4`.
Other work shared the machine, and more of it while 901194a ran, so only the cores compare well. The tracker was still the old one.

| | 901194a | 6665dc3 |
| --- | --- | --- |
| cores of the three nodes together | 4.03 | 3.10 |
| acknowledgement p50 and p99, ms | 12, 80 | 3, 22 |
| picture p50 and p99, ms | 140, 254 | 187, 227 |
| peak memory of a node, MiB | 1,684 | 1,785 |

**The new tracker then spent that gain.** With it and the new log, three separate machines took 5.9 cores where 901194a took 5.7, once each ([fault-checking](fault-checking.md)).
Commits 901194a and 80b0cf4 also ran in turn, three times each, for a minute of the coast on seed 8301. Nodes, load and scorer together took 594 to 636 core-seconds, and 614 to 658.
Vessels shown twice in revision 0 fell from 0.16–0.17% to 0.07–0.08%.

Last, on a quiet machine: three runs each in turn, 40 s of the coast on seed 8302, nodes of 4 cores. The verdicts' counts were the same in all six.

| | 901194a | 3017cac |
| --- | --- | --- |
| cores of the three nodes together | 4.4 to 4.9 | 4.5 to 4.8 |
| acknowledgement p99, ms | 41 to 62 | 32 to 39 |
| picture p99, ms | 174 to 185 | **303 to 314** |
| peak memory of a node, MiB | 1,685 | 1,757 |

## The choices inside a sector

These were made by reasoning, and the tests in `internal/sector` hold them. None was measured against its alternative.

- **A gap in the stamps is one live step, but of at most 5 s.** The seconds in between are redrawn from that step, so each still has a
  revision 0. One step for any gap would be cheaper after an outage. But its vessels would have coasted out, and the first seconds
  of the gap would be drawn empty. Steps also end where checkpoints are taken, so that a checkpoint needs two memories and no step.
- **The final memory takes no step in a long silence.** Whether a second is silent depends on the accepted reports alone. So a cluster that
  was down for an hour and `coastpic fuse` have the same memory afterwards, whatever the tracker does with an empty second.
- **Revisions are cut together, with their live step.** They used to be spaced 40 ms apart, which needed ticks of its own. What got worse:
  a report that just misses revision 9 waits 1.4 s for the final, where none waited over 1.04 s. A revision
  exists in all of a sector's regions or in none, or the newest revisions of two regions could both show a vessel that crosses between them.
- **Every replica runs both memories.** The live one now has a past, so a replica cannot step in for another without it.
- **The sites are in the log,** from its first record on. The rules' fingerprint covers only the program and the regions' edges.
  A replay starts before its checkpoint, so each site remembers where in the log it was added. Otherwise the replay would accept a scan that had been refused.
- **History keeps one digest for a cut,** over those of its regions. To serve one region's old picture takes the whole sector's steps, so
  requests for the same cut share one recomputation.
