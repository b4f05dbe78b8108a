# The present comes first

**Outcome.** Live steps overtake finals that wait for mail, or that an outage has left behind. The work before the first picture no longer grows with the outage.
**The target of pictures on time 10 s after the nodes start is missed:** the sites' repeats now take most of the cores.

## The problem

A live step read the newest final, and cuts went out in order of version. So after an outage the present waited for every missed final, and for every neighbour's mail ([S-70](bugs/S-70-pictures-wait-for-a-neighbour.md)).

## Options

| option | why not |
| --- | --- |
| Wait less for mail | Nodes that start apart would leave accepted reports out of the finals |
| Give the live steps provisional finals, from the mail so far | Each final would be computed twice, when cores are shortest |
| Give a late final a later version, so that streams carry it | The version is in the digest, which must be that of `fuse` |
| Let each live step read the newest final that is ready | That differs among replicas. If the log says which, a snapshot needs every final that later steps read |
| **Rest on one old final, the reserve, until a logged tick says that the finals have caught up** | chosen. A snapshot has one more memory, and only meanwhile |

Only the last was built. A live step still waits behind a final that can be out by t + 12 s, and behind those of a gap of up to 5 s. So a change of leader in one sector takes no final out of the streams.

## What each part gains

`BenchmarkOutage`: core-seconds from the end of a gap to the present's picture, for a fifth of the coast, on a busy machine. The first two rows are of two runs, and the last of one.

| | a gap of 35 s | of 10 minutes |
| --- | --- | --- |
| finals first | 2.8, 3.2 | 9.3, 12.1 |
| overtaking | 0.53, 0.42 | 1.5, 1.3 |
| and one live step for all but the gap's first 15 s | **0.25** | **0.26** |

Those 15 s keep a step for each round, so that tracks coast and end as they always did.

It costs the live picture a little. `small+real`, seed 5, with 247 tracks before the outage, and finals that catch up after 20 s. The cells are for finals first, overtaking, and that with the span:

| outage | ids kept, 35 s after | flagged `reacquired`, 15 s after | finals' ids that revision 0 lacked then |
| --- | --- | --- | --- |
| 35 s | 237, 240, 240 | 36, 78, 78 | 11, 14, 14 |
| 120 s | 238, 234, 234 | 69, 64, 64 | 11, 29, 29 |
| 600 s | 197, 198, 198 | 31, 33, 33 | 21, 20, 20 |

Meanwhile the live steps learn nothing new about the sites, so it lasts three minutes at most. There are no revisions in between, since those need the reports that have closed.

## On real nodes

`make/outages` with one outage of 35 s and plain sites. Three nodes shared two cores of a busy machine. One run each.

| reports a second | | pictures late for | acknowledgements | peak MiB |
| --- | --- | --- | --- | --- |
| 13,700 | finals first | 27 s | 13 s | 946 |
| | the present first | 21 s | 19 s | 1,217 |
| | that, with no replica resting | 21 s | 18 s | 1,126 |
| 24,200, which fills the cores | finals first, two runs | 62 s, 52 s | 27 s, 20 s | 1,595, 1,426 |
| | overtaking, with the finals beside the live steps | 83 s | 23 s | 1,812 |
| | with the finals giving way | 89 s, when the run ended | 31 s | 1,951 |
| | that, with no replica resting | 90 s, when the run ended | 49 s | 1,994 |
| | **as it is now:** resting counts live steps as progress | 37 s | 20 s | 1,936 |

The machine was quieter for the last row, so do not take all of that for a gain. Late finals cost a third more memory.
The sites sent each report a hundred times. In a profile of the first ten seconds, the steps had under a third of a node's time. So the next gain must come from the gateway.

**The hurry and resting stayed,** until [later](bounded-backlog.md). Even the lighter runs still hurried. Under a steady overload, overtaking only puts work off, while a hurry saves a fifth of it ([P-3](bugs/P-3-shed-seconds.md)). Without resting, the overloaded run was the worst.

## Wrong guesses

- **An old final made the live memory think that old reports could still come.** No track ended, and a label that had gone to another vessel took its id along. A live step now ends tracks by its own time.
- **An id was shown twice.** One sector's live steps still had a vessel that its finals had given away, while the neighbour had caught up. A watermark now names the final on which its sender's live steps rest, and the neighbour's leave later gifts to it.
- **A later deadline does not put a step last.** Steps share the cores whatever their deadlines. Overtaken finals now wait while the live steps are behind, until 30 s of reports have queued.
- **Resting replicas then took the foremost for stuck,** since its finals stood still, and all three ran the steps.
- **To decide once for each record was not enough.** A division within a gap ends the overtaking, and a sector that resumed after it began again. Each final now decides.
- **Giving way whenever the live steps were behind hung every replica** after a second outage: those were queued behind a final that waited for the overtaken ones. The simulation caught it. Finals now give way only to steps that are under way.

## The full coast, on quiet cores

`CORES_PER_NODE=4 OUTAGES=20:25:n1,n2,n3 make/outages`, with the load ending 50 s after the outage. Three runs of each in turn, on one AMD EPYC:

| after the nodes start | c3c00e42 | 90af70c4 |
| --- | --- | --- |
| the first picture on time comes after, s | 22, 17, 18 | 7, 7, 9 |
| the last late picture, s | 24, 17, 18 | 7, 7, 36 |
| the largest node's peak, MiB | 3,672, 3,652, 3,415 | **6,931, 5,146, 6,427** |

The third run had four more late seconds. **Memory rose by three quarters, and not by the third that the small runs showed.** That breaks D59's limit of 4 GiB. [The next entry](bounded-backlog.md) has the causes.
