# The present comes first

**Outcome.** Live steps overtake finals that wait for mail, or that an outage has left behind. The work before the first picture no longer grows with the outage.
They also overtake when a sector is [short of cores](#short-of-cores), which replaced the hurry.
**The target of pictures on time 10 s after the nodes start is not shown for the full coast on two cores:** see [what stands in the way](#what-stands-in-the-way).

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

**The hurry and resting stayed, at first.** Even the lighter runs still hurried. Under a steady overload, overtaking only puts work off, while a hurry saves a fifth of it ([P-3](bugs/P-3-shed-seconds.md)). Without resting, the overloaded run was the worst.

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

The third run had four more late seconds. **Memory rose by three quarters, and not by the third that the small runs showed.** That breaks D59's limit of 4 GiB, and has not been profiled.

## Short of cores

Four things went wrong together. They were seen in `make outages` on two cores a node, and on separate machines under five and ten coasts.

| what | why |
| --- | --- |
| Replicas began again at a bookmark every 11 s | A bookmark is as old as its finals. The replica ahead had a backlog too, so each new run began as far behind |
| Pictures came back, and were late again in bursts | Overtaken finals gave way only once pictures were 2.5 s late, and only until 30 had queued. After five times their backlog, the live steps waited for them |
| Overload fed itself | A late peer recalled the recorder, on a node that was as short. Each lane had as many steps under way as cores, and each step holds 200 MB |
| Verdicts stopped | With a minute of steps queued, a replica reads its log only as fast as it computes. All three did so at once |

### What we built

- **A sector that is behind overtakes,** whatever the cause. The tick that said *hurry* now says *behind*. That takes the finals, about half of the work, out of the pictures' way. The hurry saved a fifth, and left out four pictures in five.
- **Steps have ranks** (`deadline/rank.go`): on time, late, repeated, overtaken. A step is *repeated* if another node keeps its sector, while one that this node keeps is slipping. Each takes the time that the better ones leave, and a sixth if they leave none, so that bookmarks and history still advance. The sixth was not tuned.
- **A replica that is behind drops its steps.** It begins again at once only beside one that keeps up. Otherwise it *gives up*: it records, and tries again when its node has room, with a wait that doubles.
- **Duplicates go first.** Every node works out one *keeper* for each sector. A node that gains nothing for 8 s gives up its other replicas, one at a time. That halves a cluster's steps, at the price of the check of digests and of a failover without a gap.
- **One replica always records** once the queues are nearly full, and gives the verdicts. The full queue is what bounds the others' memory.
- **Bookmarks are saved all the time** where a sector's steps take over half of a node's time.

### The figures

These are of the simulation (`trial/bubble/behind_test.go`), where a node has one core and only steps take time. *Load* is the share of it that a sector needs.

| | before | now |
| --- | --- | --- |
| loads of 1.6, 4 and 4, after an outage: new beginnings in four minutes | 14 | 2 at most |
| a load of 1.3 | still late after 45 s | on time 32 to 37 s after it began, with every second |
| a load of 6 | scans refused after 2 min 15 s | none in four minutes, also with a node down |
| a sector of 0.6 beside one of 4 | late after 1 min 43 s | on time throughout |
| three sectors of 0.7 on three nodes | still late after 50 s, with all else here built | on time within 25 s, in 60 runs |

The last late picture after an outage of 35 s, in seconds from the nodes' start. One run each:

| load | the outage began | with the hurry | without | and with bookmarks |
| --- | --- | --- | --- | --- |
| 0.4 | 3 s into a stretch; 14 s | 1; 8 | 1; 8 | 1; 8 |
| 0.6 | the same | 3; 15, with seconds left out | 3; 13 | 3; 5 |
| 0.8 | the same | 6; 19, with seconds left out | 6; 21 | 6; 6 |

So for one outage, it is the steps since the last snapshot that count, and nothing else that we built helps.

On real nodes, `fifty` from plain sites on two cores each was late for 4 s after an outage of 35 s, and its finals had caught up after 13 s. One run, on a busy machine.

`make outages` ran once on four cores a node, on a machine so busy that each got about one. It failed on every count, and is no measure of speed. One replica computed and two recorded, and none began again.
But that one reached 4,491 MiB. Of 3.5 GB alive, 2 GB were the trackers' memories, which steps hold while they wait between their stages. So a lane with a backlog now has two steps under way, or three on over four cores.
Overtaken finals have one while the live steps are behind.

After that, the full coast had one outage of 35 s on four cores a node, of which other work left each two or three. Pictures were late for 33 s, and acknowledgements for 19 s.
The largest node reached 4,044 MiB. The finals gained nothing until the load ended. **`make outages` and `make outages-ten` have not been seen to pass.**

With `fifty`, a second of overtaken finals keeps 0.6 MB in the heap, and a second of queued live steps 0.4 MB. To pack the live memory for their snapshots adds a ninth to the live steps.

### Wrong guesses

- **That an old reserve would keep a cold start's steps dear.** With the reserve fixed at second 12, 20 or 45 of `fifty`, 39 to 40% of the vessels were awake at second 120, as without. So we did not build a reserve that moves on, which needs a third final memory in each snapshot.
- **That a keeper could give up like any other.** Two runs in six then ended with one sector computed twice, and two on one node.
- **That it was enough to choose which replica gives up.** In some runs the keepers were the ones to fall behind, and the same came of it. So they have the better rank, after 4 s: at once, it made a healthy sector late in 7 runs of 20.
- **That a replica which gains nothing is short of cores.** One that had been cut off gave up as its link returned. Only the time in which it has steps to run counts now.
- **That a recorder could always try.** While the others' queues are full, its recovery stops the verdicts.

### What stands in the way

- **The full coast needs more than two cores of a Xeon with no fault at all.** At a353c7cc both nodes that computed were at 195%, and fell behind by 0.4 s a second. No order of work mends that.
- **The steps since the snapshot cannot be left out.** The live memory could begin at the snapshot, but the alerts that those seconds raised would be lost.
- **After three minutes the live steps wait for the finals,** since they learn about the sites only from those. A sector that is still short then stands still for its whole backlog.
- **A sector with one replica up** gives no verdicts once it is a minute late. That needs a second sector, which only judges, beside the one that computes.
- **Late reports bring no revision** while the live steps overtake ([K-35](bugs/K-35-open.md)).
