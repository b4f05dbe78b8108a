**Superseded** by [fault-checking](../fault-checking.md). These runs are of [the first version](../README.md#the-first-version), whose last commit is 901194a.

# Checking the first version under faults

**No run of the checker lost an acknowledged report. What broke, again and again, were the seams between regions, and clusters that did not come back by themselves.**
Nearly every bug came after a clean run of 242 faults, and was found by a new seed or a new kind of traffic. Two mendings could themselves lose records, which only tests aimed at them showed.
Four-core machines met the picture's deadline while one failed, but never the revisions'. Those findings are why the seams and JetStream are gone.

Each check was run by somebody who had not written the service. The newest is first, and each row leads to its figures.

| commit | where | faults | safety | deadlines, while one machine alone failed |
| --- | --- | --- | --- | --- |
| [`5980241`](#after-that-mending-was-taken-back) | 21 small clusters | 541 | kept | a revision took 7.0 s |
| [`7fc5381`](#fifty-faults-in-five-minutes-on-virtual-machines) | full coast, 4 cores | 50 | kept | not measured |
| [`7fc5381`](#after-the-mending-of-the-deadlock) | 21 small clusters | 541 | one row, by the checker's mistake; the mending loses records in a test | a picture took 10 s |
| [`b04cbb1`](#after-the-changes-to-the-gate) | 21 small clusters | 541 | one did not recover | a picture took 2.4 s, a revision 6.5 s |
| [`07c490e`](#the-same-runs-after-the-fixes) | full coast, 4 cores | 100 | kept | pictures met theirs; revisions missed in 11% of seconds |
| [`5c0c82f`](#on-separate-machines) | full coast, 4 cores | 100 | a vessel missing at a seam for 8 s; an export not given in 90 s | pictures met theirs; revisions missed in 49% |
| [`5c0c82f` to `07c490e`](#on-one-machine) | small clusters | 1,164 | kept, but under mostly wrong clocks, and in a build made to quarrel | a revision took 7.5 s |
| [`c286462` to `7e87294`](#while-the-settlement-was-built) | some twenty small clusters | | gaps at seams; a new log could not elect | |
| [`446813c`, `3849910`](#the-full-coast-on-446813c-and-3849910) | full coast, 4 and 8 cores | 21 or 29 a run | ids twice; two bugs of the client and the export | missed; four cores collapsed |
| [`fc66cd7` to `f6293fc`](#small-clusters) | small clusters | about 5,250 | six clusters or nodes never recovered; ids and vessels twice | |

## After that mending was taken back

Somebody who had written none of it repeated the [21 runs](#after-the-changes-to-the-gate) on `5980241`, once each. **All kept every row of safety:** 541 faults, and 15.2 million acknowledged reports.
Seeds 178 and 160 passed by their timing. Neither [the stall](empty-logs.md#the-stall-that-is-left) nor the checker's mistake with a reused label is mended.

While one machine alone failed, on a busy host, the worst picture took 1.2 s and 3 seconds were skipped. A revision took **7.0 s,** and a full disk cost **1,004** reports that were sent in time (seed 169).
At worst in one run, revision 0 doubled a vessel for 3 track-seconds and left one out at a seam for 5. Ids changed without `was` 214 times in revision 0, and 5 times in finals.

## Fifty faults in five minutes, on virtual machines

On `7fc5381`, three machines of 4 cores took the full coast (seed 9801) under 50 faults, one every 6 s, so that each struck during the last one's recovery. Eight were losses of power, two of them on all machines,
and 18 were partitions. One node's disk was emptied twice and damaged once. **All 16 rows of safety were kept,** over 34.7 million acknowledged reports.

It says nothing of single faults' deadlines, as the cluster never had time to recover. The worst picture took 28 s, 175 seconds were skipped, and 4.2 million reports sent within 8 s were not accepted.
Revision 0 showed one id twice for a second. Ids changed without `was` 112 times in revision 0, and 30 in finals. It was not repeated after `5980241` took back that commit's three lines at the gate.

## After the mending of the deadlock

Somebody who had written none of it repeated the 21 runs of the real build [below](#after-the-changes-to-the-gate) on `7fc5381`, once each, with the same seeds and flags.
**Twenty kept every row of safety, seed 178 among them, and one broke a row.** They had 541 faults and 17 million acknowledged reports, of which none was lost. **But a test aimed at the mending loses acknowledged records.**

- **The mending lets in a disk that used to wait.** Of three nodes, b is being refilled and has some entries. Then a returns from an image of its last 0.3 s, which no counter shows to be old, while c is sound and heard, but its store is cut off.
  As b is doubted, a no longer waits for a barrier, and the two elect a leader without c. Two records of 228 were lost, and c's log differed, in 4 runs of 4. Without the mending a waits, and 4 of 4 lost nothing.
  It takes two bad disks of three, but [the promise](../../docs/promises.md#1-saved-means-durable) is that the cluster then waits.
- **We sketched another cure:** a node that came in empty by a barrier vouches for its empty logs and the metadata. That passed both tests 3 times of 3, and the log's other tests and seed 178 once. Nobody has reviewed it.
- **Seed 160 had a vessel missing at a seam in two finals, by the checker's mistake.** A radar used one label for a track, then for one 13 km away, and then for a third 800 m from the first. The checker took the first and third for one vessel,
  and the far one's reports for theirs. Neither region had logged a report within 500 m of the place in those seconds. We left the checker as it is, and the run as failed.
- **Deadlines were much worse than on `b04cbb1`.** While one machine alone failed, a picture took 10 s (seed 175), a revision 13.7 s and a final 13.8 s, and up to 2,752 reports that were sent in time were not accepted. Seed 180 had 8,496 such between its outages.
  Twelve pairs of cores were busy on a shared machine, which is the likely cause, but that is unproven.
- **Only counted,** at worst in one run: revision 0 doubled a vessel for 3 track-seconds, and left one out at a seam for 13. Ids changed without `was` 149 times in revision 0, and 5 times in finals.

The other mending forgets a claim only once no log could accept its report, by the same limit as before, and we found no way for it to let an identity in twice.
No test is looser, and each of the two new ones fails without its mending.

## After the changes to the gate

Somebody who had written none of it ran the check again on `b04cbb1`, on one machine, with two cores to a cluster. **Twenty runs of 21 kept every row of safety, and one did not recover.**
They had 541 faults and 16 million acknowledged reports, of which none was lost. Three runs of the [quarrelling build](#on-one-machine) amended 2,826 finals under 73 faults more, and kept every row.

| nodes | traffic and faults | seed, and number of faults |
| --- | --- | --- |
| 3 | seamy; seed 169 with JSON clients | 162, 37; 169, 36; 174, 36; 181, 36 |
| 3 | seamy, leaders | 163, 30; 173, 30; 183, 30 |
| 3 | seamy, long outages | 164, 6; 176, 6 |
| 3 | splits; seeds 161 and 179 with JSON clients | 161, 28; 170, 26; 179, 28 |
| 5 | seamy | 175, 37 |
| 5 | seamy, outages | 160, 12; 180, 12 |
| 5 | unasked moves | 165, 24; 172, 24; 182, 24 |
| 5 | splits and moves | 166, 27; 171, 26; 178, 26: **did not recover** |
| 3 | quarrelling: seamy, long outages, leaders | 167, 37; 168, 6; 177, 30 |

- **Seed 178 was a deadlock at the gate.** n4 lost its disk and passed its barrier, and n1 lost power before n4 had any entry of the logs that they share. n1 then had the most suspect disk, and waited for a barrier.
  That needed the empty vote of n4, which was doubted. Three regions stood still until we used `admit` on n1. A small test of the same steps stuck in 3 runs of 3, as it did on `55aa94b`.
- **`admit` did not revive a cluster whose list of nodes had changed.** An empty disk takes the voters from its configuration. It did nothing in 4 runs of 4 in which a joining node had died too early, and in 4 of 4 after nodes were added or replaced.
  With that list brought up to date, eight such runs came back whole ([the page on the log](../../internal/cluster/log/README.md#what-is-not-covered)).
- **Only counted,** at worst in one run of the real build: revision 0 doubled a vessel for 3 track-seconds, and left one out at a seam for 3. After long outages, ids changed without `was` 125 times in revision 0, and 7 times in finals.
- **Deadlines.** One killed leader cost a picture 2.4 s and a final 12.4 s (seed 163). Revisions took up to 6.5 s while one machine alone failed.
- **Starved runs.** We first started twelve runs with six clusters on the cores of one, by mistake, and began again with the same seeds. Pictures there came minutes late, and many clusters never started. One had a gap of 4 s at a seam.
  In another, **four finals did not recompute,** and we had deleted its disks before we saw that. An export does not wait for settlements, so it was probably read before they were logged, but that is unproven.
  Twelve more starved clusters did not repeat it. In one of those the checker got no export of six regions in time, and so called their reports lost. Asked again, the nodes gave them, and their finals recomputed.

Of the tests changed since `55aa94b`, none is looser. We took out each of thirteen mendings in turn, and eleven made a test fail, though that of the moved-back replica only in one run of three.
**No test fails if a doubted node vouches,** and none of the archive's tests of settlements does if a seal keeps one that it need not.
`TestALostDiskWaitsForALogThatNobodyPresentHasHad` panicked in 6 runs of 30, by asking for a leader before any beat had named one. It now waits for that. It passed 40 runs of 40, and fails 4 of 4 without its mending.

## The last check

Somebody who had written neither the service nor the checker ran it on `5c0c82f`, and again after each of two later fixes.
**On one machine, at `07c490e`, all sixteen rows of safety were kept,** under 336 faults, with 4.1 million acknowledged reports and 13,662 finals recomputed. ANEES was never above 0.42.
The two commits before it had 828 faults more, and broke a row only in a run in which most clocks were wrong. A build made to quarrel had gaps in long partitions. Revision 0 is still not exact at seams, and revisions are sometimes late.
[On separate machines](#on-separate-machines), at the full coast's load, two runs of four each broke one row on `5c0c82f`. [The same four on `07c490e`](#the-same-runs-after-the-fixes) kept every row.

### On one machine

Each cluster had two or three cores of a shared machine. *Seamy* is a strait of 250 to 400 vessels among 200 others, with two sites to a region.
In ordinary runs a settlement seldom changes a final, so they say little about it. In the **quarrelling** build a region picks a random owner for every vessel within 150 m of a seam, in two seconds of three, and 40 to 60% of the finals are amended.
Each cell gives the seed and the number of faults, and every row of safety was kept unless it says otherwise.

| nodes | traffic and faults | `5c0c82f` | `6fb78dd` | `07c490e` |
| --- | --- | --- | --- | --- |
| 3 | `make faults` | 1 to 6, 242 | 1 to 6, 242 | 1 to 6, 242 |
| 3 | as one cluster of those | 24, 38: **revisions cut early** | | |
| 3 | splits, JSON clients | 103, 26; 121, 26 | 103, 26 | 103, 26 |
| 3 | seamy | 115, 36 | 126, 37 | |
| 3 | seamy, leaders | 114, 30 | 122, 30 | 129, 30 |
| 3 | seamy, long outages | 116, 6 | 123, 6 | |
| 5 | seamy, outages | 101, 12 | 101, 12 | 101, 12 |
| 5 | splits and moves | 113, 26 | | 127, 26 |
| 5 | moves; no split took effect unasked | 119, 26 | | |
| 5 | seamy, cut in two for 12 to 30 s | 120, 7 | | |
| 3 | quarrelling, seamy | 117, 36 | 125, 36 | 128, 36 |
| 3 | quarrelling, seamy, long outages | 118, 6 | | |
| 5 | quarrelling, seamy, cut in two for 12 to 30 s | | 124, 7: **14 s of gaps** | |

That is every run, but for two that we stopped after 19 s, having started six clusters on the cores of one. The long cuts in two are not among the checker's own faults: we lengthened its partition for those two runs.

- **Seeds 101 and 103 had failed** [before](#while-the-settlement-was-built), and now passed each time.
- **Seed 24 fails, as it always has,** with 1,637 breaches. The one that is printed was cut while two clocks of three were 0.4 s ahead. We agree that this cannot be promised: the contract goes by the log's clock,
  and two clocks that step together look just like two that have been put right. The checker goes by its own, and we left it strict.
- **Seed 124 shows a known limit.** All five gaps that are printed fell due during a partition. In the first, a region gave up on its neighbour, and so could not restore a vessel that each had left to the other.
  Neither long partition doubled a vessel in a final, but [nothing rules that out](../../docs/promises.md#3-one-picture-which-only-moves-forward).
- **Revision 0 is not exact,** though the contract asks it to be. In the real build it showed a vessel or an id twice only with five nodes, under outages or long cuts, for up to 8 track-seconds of 84,000. It left one out at a seam for up to 9 of 97,000.
- **Ids change without `was` after long outages:** up to 128 times in a run in revision 0, and 59 times in finals (seed 123). The contract does not allow that either, and the checker only counts it.

The worst delays while one machine alone failed, in the real build, in seconds. The limits are 2, 2 and 12.

| | picture | revision | final |
| --- | --- | --- | --- |
| `make faults`: the best of the three runs | 1.2 | 1.9 | 11.7 |
| and the worst | 1.5 | **2.8** | **12.1** |
| leaders struck as they hand over; splits | 1.1 | 1.7 | 11.4 |
| seamy, 500 vessels | 1.1 | **7.5** | 11.1 |

Faults follow each other within seconds, and a delay is charged to the one in force when it becomes a miss. Most of the late revisions were left over from an outage or a slow disk just before. One of 7.5 s was not: it came in a flapping partition (seed 115).
The only reports refused while one machine alone failed had been sent in the two seconds before an outage.

### On separate machines

Somebody else again ran `5c0c82f` on two clusters side by side. Each had three virtual machines of 4 cores, and `coastpic check` on a fourth: the full coast, 400 consoles and one of revisions.
The hosts stole 0.03 to 0.11 of a core from each node. Such machines differ in speed by up to two times, so comparisons between days are rough.

**Fourteen rows of safety were kept in all four runs:** no report was lost or logged twice, the replicas agreed, every final recomputed, and none showed an id, a vessel or a report twice.
**Two runs each broke one other row.** We [repeated all four](#the-same-runs-after-the-fixes) after the fixes.

| faults | seed | acknowledged reports | finals recomputed | of those, amended | sent within 8 s, not accepted | safety |
| --- | --- | --- | --- | --- | --- | --- |
| 21, one machine at a time | 9711 | 66.7 million | 9,075 | 116 | 0 | kept |
| | 9712 | 66.4 million | 9,026 | 224 | 0 | **a vessel missing at a seam for 8 s** |
| 29, overlapping | 9721 | 54.6 million | 7,908 | 35 | 4.6 million | kept |
| | 9722 | 54.7 million | 7,906 | 27 | 4.5 million | **one node did not give one export in 90 s** |

- **The missing vessel was taken for a disguise, by one region of two.** We replayed both regions' history. Its owner took its broadcast for the false position of a dark track 1.9 km away, and so hid it and listed its labels with that track.
  But the dark track was the neighbour's to show, and the neighbour drew no such conclusion. It had ceded the vessel, and a settlement does not restore one that its owner hides. So nobody showed it, for 3 s and then for 5.
  The owner gave that dark track a second broadcast too, with another MMSI, so it was wrong about one at least. No report or copy had been lost, so this probably needs no fault. **It was not fixed when we ran it, nor in `6fb78dd`.**
- **The export was whole, and its reader was probably starved.** Asked again after the run, that node gave it in 0.6 s, with the same bytes as its peers. It had turned away 430 requests for history as the checker read 16 regions at once.
  A request waited 3 s for one of two turns, and then went to the back of the queue. We found that by reading. In the next runs nodes turned away up to 4 requests a second while their writers were not behind at all, which fits.
  `6fb78dd` lets an export keep its place.

Before the settlement, `a68e1bf` had the same faults on three clusters. Four of its six runs broke a row about doubles: an id twice in 1 track-second, a vessel twice in 16, and a report in two regions in 276, of 38 million.
These four had none in 25 million. The row of gaps did not exist then.

#### One machine at a time

Each cluster had 21 faults, 22 s or more apart, and none lasted over 6 s. This is the worst of each kind in each cluster, in seconds. The limits are 2 for a picture, 2 for a revision and 12 for a final.

| fault | picture | picture, at an ordinary console | revision | final |
| --- | --- | --- | --- | --- |
| none in the last 20 s | 1.10, 1.18 | 0.97, 0.63 | **5.0**, **5.5** | 10.99, 10.94 |
| kill | 1.03, 1.23 | 1.03, 0.68 | **6.1**, **4.8** | 11.09, 10.87 |
| orderly restart | 0.98, 1.03 | 0.75, 0.63 | **4.9**, **4.5** | 10.93, 10.99 |
| power loss | 1.45, 1.12 | 1.40, 1.12 | **5.7**, **6.7** | 11.02, 11.22 |
| freeze | 0.90, 1.78 | 0.88, 1.55 | **4.8**, **4.6** | 10.99, 11.33 |
| cut off from everybody | 1.71, 1.54 | 1.71, 1.54 | **5.1**, **4.1** | 11.00, 10.98 |
| cut off from its peers | 1.44, 1.41 | 1.09, 1.03 | **6.8**, **6.9** | 11.27, 11.02 |
| unheard by its peers | 1.65, 0.87 | 1.65, 0.71 | **3.1**, **4.8** | 11.71, 10.87 |
| deaf to its peers | 1.24, 1.59 | 1.24, 1.21 | **6.6**, **6.5** | **12.01**, 11.04 |
| delay and loss | 1.06, 1.08 | 1.01, 0.69 | **4.5**, **6.2** | 11.00, 10.98 |
| slow disk | 1.56, 1.68 | 1.00, 0.69 | **5.4**, **10.6** | 10.85, 10.99 |
| full disk | 1.05, 1.12 | 0.86, 0.93 | **5.1**, **4.1** | 10.97, 11.11 |
| damaged file | 0.94, 0.74 | 0.68, 0.74 | **5.1**, **4.6** | 11.05, 11.00 |
| empty disk | 0.98, 1.19 | 0.98, 0.97 | **4.9**, **4.8** | 11.01, 10.95 |
| clock ahead | 0.52, 0.85 | 0.52, 0.59 | 1.7, **4.4** | 10.93, 10.93 |
| clock behind | 1.86, 1.56 | 0.92, 0.55 | **7.2**, **5.4** | 10.95, 10.83 |

- **No second was skipped, and every report that was sent within 8 s was accepted,** though 1.8% of attempts got `retry` first. Every handover reached its region.
- **All 437,090 pictures came within 2 s,** with a p99 of 0.74 s. On `a68e1bf`, 7 of 655,635 did not, and the worst took 2.7 s.
- **Revisions missed their 2 s in 549 of 1,129 seconds,** or 49%, and in one cluster took 5.5 s before the first fault. On `a68e1bf` it was 74%, and up to 11.2 s.
  The nodes were about 80% busy, and a busy node leaves revisions out ([revisions.md](revisions.md)). So the column says little about any one kind of fault.
- **One final was 13 ms late.** They are given as they could first be had from any node. The load's own reader waited **over 12 s for 7 of 17,440,** and 12.4 s at most.
- **Memory passed its 2 GiB** on four nodes of six under the load, and reached 3.4 GiB, as before. The other two had been restarted a minute earlier, and passed it while the checker read their history.
  That is each node's peak since its last restart. After the overlapping faults and that reading it was 3.0 to 3.1 GiB on all six.

#### Overlapping faults

These took power from all nodes three times, killed them all once, cut them three ways, and struck one node while another was down or catching up. Nothing was acknowledged in the 14 seconds of each run that certainly had no majority.
Every node came back unaided, under the load. A restarted node's replica of the strait was current after 3 to 22 s, or 44 s with an empty disk. Some 3,500 and 2,400 copies did not reach a neighbour in time, nor 3% of the handovers.

| outage | the last console's longest wait for a picture, in each cluster, in seconds |
| --- | --- |
| power lost on all for 4 s, early in the run | 9.9, 11.6 |
| the same for 3 s, and one node killed 5 s later | 13.8, 17.5 |
| all killed for 5 s | 12.3, 14.1 |
| power lost on all for 5 s, during a partition | 14.1, 15.3 |
| cut three ways for 7 s | 10.7, 10.8 |

On `a68e1bf` those waits were 9 to 19 s. **Slower machines do far worse.** The developer of the settlement had run these same faults three times, with seed 9621, on one slow cluster:

| commit | accepted reports | safety |
| --- | --- | --- |
| `b1ce4d7`, before the settlement | 37.7 million | not known: it was stopped before its audit |
| `d4ea3ee` | 30.3 million | **an id twice in 25 track-seconds, and 23 s of gaps at a seam** |
| `089db2f` | 37.7 million | no double, but **15 s of gaps,** from two vessels that were given one id. `9f710a5` mends that |

The two clusters above accepted 51.8 million each. On the slow one, old and new builds alike needed **up to two minutes** to recover when outages of all nodes came close together,
since a restart replays all that history's writer had not yet closed. Neither `5c0c82f` nor `07c490e` has been run on machines that slow.

#### The same runs after the fixes

`6fb78dd` was meant to mend the export, and `07c490e` the missing vessel. Somebody who had written neither ran `07c490e` once, with the same faults, load and seeds, on fresh machines of the same sizes.
The hosts stole 0.02 to 0.04 of a core from each node. **All sixteen rows of safety were kept in all four runs.**

| faults | seed | acknowledged reports | finals recomputed | of those, amended | sent within 8 s, not accepted | worst picture, revision and final, in seconds |
| --- | --- | --- | --- | --- | --- | --- |
| 21, one machine at a time | 9711 | 66.7 million | 9,075 | 176 | 0 | 1.17, **4.6**, 11.68 |
| | 9712 | 66.4 million | 9,028 | 182 | 0 | 1.94, **6.1**, 11.54 |
| 29, overlapping | 9721 | 55.3 million | 7,907 | 31 | 4.0 million | |
| | 9722 | 55.2 million | 7,907 | 17 | 4.0 million | |

- **Neither break came back.** That fits the fixes, and does not prove them: a seed does not fix how processes interleave, and we did not look whether the disguise, or so long a queue, arose again.
- **While one machine failed,** no second was skipped, and all 437,090 pictures came within 2 s. The slowest came 20 s or more from any fault. The load's own reader still waited **up to 12.3 s** for a final.
- **Revisions missed their 2 s in 128 of 1,129 seconds,** or 11%, against 49%. Neither fix is about revisions, so we put that down to the machines.
- **Revision 0 showed a vessel twice in 10 track-seconds** of seed 9711, under two ids at a seam, from a second after a node that had been cut off came back. That is only counted, and no final did so. We did not trace it.
- **After the outages of all nodes,** the last console waited 11.2 to 15.5 s for a picture, and 9.8 and 10.3 s after the cut three ways. Nothing was acknowledged without a majority.
  A restarted node's replica of the strait was current after 3 to 24 s, or 35 s with an empty disk. Some 1,900 and 4,300 copies did not reach a neighbour in time, nor 2.4% of the handovers.
- **Memory passed its 2 GiB** on five nodes of six under the load, and reached 3.2 GiB. Once the checker had read their history, all six had peaked at 2.5 to 3.2 GiB, and at 3.0 to 3.2 after the overlapping faults.

### Tests that had failed once

`TestARegionSplitsWhileNodesDie` had failed once in 24 runs on starved cores, at `887e09f`: a vessel 2 m from the seam, which had no course yet, was twice in revision 0. The test stayed as it was, and [courses](courses.md) changed.
At `5c0c82f` it passed 12 times of 12, two at a time on two cores with six busy loops. That is too few to show that it is cured.
Two other tests, of an unreadable snapshot and of replacing every node, had each failed once at a load of 100, and then passed 40 and 24 times on starved cores at `887e09f`.

### What is promised, and what the checker cannot see

We listed the promises afresh, from the five, the contract and the documents.

| promise | the checker holds it to | it does not see |
| --- | --- | --- |
| 1. Saved means durable | every acknowledged report is in the export, and in the margins; none is acknowledged without a majority | a disk that lies about `fsync` |
| 2. At most once | one accepted line for each identity; a refused report in no picture; `conflict`, `late` and `invalid` have a cause | a repeat over 100 s old; an altered repeat that is called `late` and not `conflict`. The test above sees both |
| 3. One picture | one content for a version, on every node and in history; finals recompute; no stream goes back | tracks in the compact stream. The recomputation uses the service's own code and the handovers as logged, so a handover with the wrong content passes; a missing one is counted. So is a settlement that did not hear every neighbour |
| The regions show each vessel once | no id, vessel or report in two regions' **finals**, and since `c286462` none missing at a seam | doubles and gaps in revision 0, which are only counted, and in later ones; a vessel that is never shown again; two ids that share no label, which is what a settlement makes of a double that it takes for two vessels |
| An id stays with its vessel | nothing. Since `c286462` it counts the changes that `was` does not list | two vessels that swap their ids |
| 4. On time | revision k lists no report older than one acknowledged in time; the delays of pictures, revisions and finals | a label left out altogether; a stale copy from the margin before the final; a final's delay beyond 14.5 s |
| 5. Never overconfident | ANEES and coverage over the whole run, and the floor for each track | pictures that came over 4 s late, **so those of outages;** a bad few seconds within a good mean; wrong sites under faults |
| The rest of the interface | that exports and old pictures are given once the faults are over | `flags`, `/v1/sites`, tokens; how soon history answers meanwhile; nodes being added or drained |

### One vessel under two ids

*A final shows each vessel once* counts tracks that share half of their labels. That is the contract's own sentence, which covers every revision and so asks for more than the row.
*No report is in two regions' finals* is not in the contract's words, for two regions may each judge a label to be a different vessel's. But that report then weighs in two tracks, against the plain sense of promise 2. Both rows stay.

**Before finals were settled, both could fail with no fault.** The full coast broke the second 46 times in 2.4 million track-seconds under single faults, so we held faultless offline runs against their truth:

| run | final track-seconds | two vessels, with one label placed differently | one vessel under two ids |
| --- | --- | --- | --- |
| `coast`, seeds 1 and 7, before `9d9355e` | 3.6 million | 2 | 6: one dark vessel with one radar label |
| seamy, 1,200 vessels, seeds 1 to 4, `9d9355e` | 1.2 million | 2 | 0 |

The first sort shared one label of 10 or more, as did the five of the 46 that were printed.

## Choices that went with the seams

**Recomputing from a region's own records.** We first meant to feed the exported reports to `coastpic fuse`. That is exact only if no copy to a
neighbour and no handover was ever too late, and any loss of the majority breaks that: the short set's first run lost 147 copies, and one of the full coast 389,258. So the export
got `margins=true`, and each region is recomputed from what it accepted, in order of the records' own times. The seams are checked apart: a report acknowledged
in time must have its copies, and a copy must be of a report that counts at home.

**Gaps are found by labels,** not by the simulator's truth, which would have cost memory for every report. In twelve offline runs of *seamy* (3.8 million final track-seconds), vessels were left out for 257 s while a sure site reported them.
Only 7 s were at a crossing. The rest were far from any seam, each with another track within 250 m, so a gap within one region counts only if nothing else is within 300 m.

## Earlier checks

The bugs are in [bugs-found.md](../bugs-found.md). **A clean run is weak evidence:** nearly all of them came after a clean run of 242 faults. New seeds and new kinds of traffic found them.

### Small clusters

| commits | seeds | faults | what broke |
| --- | --- | --- | --- |
| `fc66cd7` to `1b628b2` | 1 to 34, many more than once | about 2,500 | Three clusters never came back from a power cut on all nodes, and one node from a full disk. A revision 0 was cut early in a flapping partition. Three reports were accepted in two regions |
| `972ea74` | 31 to 36, 41 to 44 | 380 | Two never recovered: a trim past a quiet region's snapshot and then a power cut; a full disk that let JetStream delete a Raft log |
| `446813c`, `3849910` | 1 to 6, 41 to 44, 51 to 56 | 1,053 | nothing |
| `d1edb83` | 61 to 63 | 74 | 11 ids twice, from stalls between a handover and its receipt. None recovered within 90 s once we had starved their cores; we blame the checker's proxies, but have not proved it |
| `3e352c2` to `388b4db` | 66 to 73, mostly with five nodes | 202 | Twice, honest broadcasts that an outage had left old were pinned on dark vessels 2 km away |
| `9d9355e`, `6b24135` | 73 to 78 | 121 | Seed 77 showed a vessel under two ids for 6 s, as one label had moved a name |
| `887e09f`, `f6293fc` | 1 to 6, 77 to 94 | 921 | After long outages a vessel was twice in the finals, for 2 s (seed 82) and for 12 s (seed 85) |

All of those have been mended, but for [seed 24](#on-one-machine). Seed 85's was left to the settlement and the new courses.

### While the settlement was built

Another checker added the row of gaps, and made some twenty runs as the work came in, from `c286462` to `7e87294`. Their table is in this file at `49749bf`. **No version had two contents, and no final showed a vessel twice,** in the quarrelling build either.

- **A region was left a vessel while it was down** (seed 101, twice, for 4 and 3 s). Its neighbour could not restore the vessel without its word. `0dc9908` and `a2b98a0` mend that.
- **A new log could not elect a leader** (seed 103, twice). It was made while one node was cut off, and another then lost its disk. JetStream ignores the vote of an empty log, and the emptied node waited at the gate for a write in it.
  Since `37163bd` a split waits until all replicas have its log.
- **The first fix for that lost acknowledged records.** `170c0ea` let an empty log's vote count, and two empty logs could then outvote the whole one. On the log alone, all 20 records were lost in 4 runs of 24, though the cluster's own run had passed. `f26c0e5` took it back.
- **Patience ran out during an outage** (seed 105), and a vessel that its owner had not confirmed was not restored (102 and 105). `5e2aca8` addresses both. The quarrelling build's gaps of 37 and 10 s with five nodes (104 and 109) were not traced.
- Seeds 107 and 108 did not recover in 90 s when both were put on the same two cores by mistake, and passed on their own.

### The full coast on `446813c` and `3849910`

Three virtual machines took the full coast and 400 consoles, with `coastpic check` on a fourth. **No log lost or doubled a report, and the replicas always agreed.**

| faults | cores | runs | acknowledged reports in each | safety | sent within 8 s, not accepted |
| --- | --- | --- | --- | --- | --- |
| 21, one machine at a time | 8 | 1 | 65.7 million | all kept | 0 |
| the same | 4 | 2, and one in which the checker ran out of memory | 21 and 31 million | **a cut answer** in one | **31 and 41 million** |
| 29, overlapping, with power lost on all | 8 | 2 | 54 and 53 million | **13 and 4 ids twice** | 5 and 6 million |
| the same | 4 | 5 | 26 to 37 million | **9 to 81 ids twice;** two cut answers; 27 finals did not recompute | 20 to 29 million |

- **A cut answer** was our client's bug: it took half a refusal for the whole, so that reports looked lost. **The 27 finals were right, and the export was wrong:** it gave a record's own stamp, and not the log's clock. `3849910` fixes both.
- **The ids twice** were 161 of 31 million track-seconds. We took lost copies for the cause, and were wrong ([seams.md](seams.md#courses-through-an-outage)).
- **Four cores collapsed.** They were nearly full with no fault, and accepted 13 to 38% of the reports until the load stopped. One node reached 12.6 GiB, and some raised false alarms ([short-of-cores.md](short-of-cores.md)).
- After all nodes had been down for 3 to 5 s, the last console waited up to 25 s on eight cores, and 131 s on four.

Ten runs before those, from `fc66cd7` to `f9c17ad`, kept every promise of safety where they gave findings, and none met the deadlines. Four gave none, because the cluster collapsed or stopped; that led to [overload.md](../overload.md), and a slow disk to [log-failover.md](log-failover.md).
The first was lucky, for its commit collapsed on other machines, so we began to run three clusters side by side. And a script of faults can take the majority by accident, by spoiling a second disk before the first has caught up.

### What one machine's failure costs

The worst of each kind alone at `446813c`, in seconds. The limits are 2 for a picture, 2 for a revision and 12 for a final, and no refusal of a report that was sent within 8 s.
The small clusters had 1 to 18 faults of a kind, and the full coast 1 to 3. The last column is the cluster with neither plain sites nor a console of revisions. It was overloaded throughout, so it says little about any one kind.

| fault | small clusters: picture, revision, final | full coast, 8 cores: the same | full coast, 4 cores: picture, final, millions refused |
| --- | --- | --- | --- |
| none in the last 20 s | 0.13, 1.44, 10.8 | **4.05, 6.06,** 11.1 | **14.2, 14.5, 4.5** |
| kill | 0.62, 1.72, 11.1 | **4.24, 6.40,** 11.1 | **7.4, 14.5, 2.2** |
| orderly restart | 0.18, 1.46, 10.8 | **3.47, 6.05,** 11.2 | **12.2, 14.5, 2.2** |
| power loss | 0.59, 1.46, 10.8 | **4.08, 7.25,** 11.4 | **6.7, 13.8, 2.5** |
| freeze | 0.81, **2.50,** 11.4 | **4.45, 7.19,** 11.3 | **7.7, 14.5, 3.4** |
| cut off from everybody | | **3.93, 6.99,** 11.1 | **5.0, 12.8, 1.6** |
| cut off from its peers | 0.83, 1.77, 10.8 | **3.67, 6.06,** 11.2 | **7.1, 14.5, 2.1** |
| unheard by its peers | 0.40, 1.88, 11.3 | **2.16, 3.48,** 11.0 | **3.5, 12.3, 0.8** |
| deaf to its peers | 1.07, **2.10,** 11.0 | 1.41, **3.23,** 11.1 | **3.4, 13.5, 1.1** |
| one link cut, or flapping | 1.06, **2.01,** 11.3 | | |
| delay and loss | 1.18, **2.27,** 11.2 | **3.93, 6.48,** 11.5 | **7.4, 14.5, 1.4** |
| slow disk | 0.33, 1.68, 10.8 | **3.46, 6.25,** 10.9 | **12.0, 14.5, 1.7** |
| full disk | 0.72, 1.94, 11.1 | **3.14, 4.72,** 11.6 | **39.2, 14.5, 2.0** |
| damaged file | 0.47, **2.29,** 11.5 | **3.05, 5.37,** 11.0 | **7.9, 13.8, 1.8** |
| empty or old disk | 0.96, 1.92, 11.1 | 0.82, **2.06,** 10.9 | **14.1, 14.5, 1.6** |
| clock ahead or behind | 0.35, 1.46, 10.8 | 0.91, **2.31,** 11.2 | **3.5, 13.5, 2.0** |

The checker stops waiting for a final at 14.5 s. Eight cores refused nothing. The small clusters refused 328 reports, all sent in the 1.5 s before a power cut on all nodes.

**On eight cores, the late pictures were probably one console's.** Of 218,545 pictures, 105 took over 2 s and 64 were skipped, all of them the strait's, and they fell in 155 or more different seconds. That fits the one console that read every revision whole,
which fell behind for a minute at a time; the record does not say which console was late. The p99 of all was 0.77 s. Finals are given as they could first be had from any node; the load's own reader waited up to 12.4 s.

### Where the checker was wrong

- **Two nodes exported different bytes** for the last half minute. That range reached past the end of the load, and the cluster was still logging handovers
  in it between the two requests. The range now ends with the load, and is read once it is closed. Every byte is still compared.
- **Revision 0 had an ANEES of 1.72,** and the same 29,251 track-seconds from history had 0.34. The checker had told the scorer that each report was saved when it was sent, so after an outage the scorer
  dropped reports that pictures still rightly used. It is now told the real answers, with the same limits. We could not make 1.72 come again, so that cause is likely and not proven.

Later we listed afresh what the contract and the documents promise, and held the list against the checker. Each change has a planted break.

| promise | what got through | now |
| --- | --- | --- |
| A console gets every second of its view | silence of a region after its split; and of any region, or a whole stream, that had never been sent | the checker knows each console's view, and what it is owed |
| A report counts once | a repeat among a new region's early copies; two copies in one neighbour while another had none | each region's export is searched for repeats by itself |
| A late report shows within 2 s | any delay under faults; a revision from 1 to 9 that passed a report over | a deadline of its own, and the rule of revision 0 holds for every revision |
| A second shows each vessel once | one id in two regions' finals was only counted, up to 302 times in a run | a row of safety, and [seams.md](seams.md). In revision 0 it is still only counted |
| `invalid` has a cause | a sound report called invalid was not even counted as turned away | it breaks the row of verdicts, as do counts that do not add up |
| A repeat with other values is a `conflict` | only small changes were tried, which stay in one region | one in fifty of a repeated scan moves to any region |
| One bad report spoils no other | none was ever sent | one in fifty of a repeated scan is invalid |
| Sources are no newer than their picture; revisions rise | the first was only noted, the second not looked at | both break a row |
| Splits were struck | `--splits` passed with none, and drew its timing unseeded | it fails, and is seeded |
| Any cluster | only three nodes were struck, no outage outlasted a track, and small clusters never got JSON | `--nodes 5`, `--outages`, `--plain-clients` |
| Each vessel once, in every final | the finals of outages, which nobody had within 4 s; one vessel under two ids | they are fetched from history, and there are [two more rows](#one-vessel-under-two-ids) |
| Nothing is acknowledged without a majority | one region's acknowledgement without its own | the row is kept by region |

### Doubts that remain

- *A final shows each vessel once* takes a label for a vessel at any distance. Offline it once failed on a label that a site had reused 18 km away, while its first vessel coasted. We left the row strict.
- A turning vessel that nobody has heard of for 13 s is overconfident (NEES 22 in 4-D, seen once, in an outage). Such seconds are too few to move the mean.
- A disk that stalls for long enough sets off the alarm for a hung JetStream, and the node starts itself again. That restart has been seen to work, but not on the deadlock that it is for.
- Twice a console skipped one second close to a split while faults were striking. Twelve splits without faults skipped none. We have since mended two ways in which a short silence skipped a second ([bugs-found.md](../bugs-found.md)), and cannot prove that it was those.

## Reviews of the tests

Each change to a fault test was read by somebody who had not written it. **Two changes had made an older test looser,** and both were undone.

| change | finding |
| --- | --- |
| the catch-up over a slow link became a benchmark with no limit | **looser.** `76388d2` put it back line for line |
| the test of another history gained a wait, after it had failed once | **looser,** and it hid a real race. The first timing is back in `make test`, and the race is closed ([old-disks.md](old-disks.md)) |
| the same test stopped naming the hashes | looser, and right: either finder will do. `TestAReplicaIsOutvotedOnItsHashesAlone` restores the demand, and fails if the comparison is switched off |
| `tempt` waits for its node | stricter. On stock JetStream three of the four tests lost records; the flipped bit failed by never becoming ready |
| the slow reader's smaller pictures | stricter: it allows 50 of 100, not 59 of 60. It gets 10, and 100 without the short queues |
| exports compared once closed; the scorer told real answers | sound. The floor is not checked for a track whose source the scorer has dropped: that was 64 tracks in two runs of the full coast |
| `171e5f7`: three tests of the gateway's windows became six of its queue | as strict, by two readers. The slow log has the same rate and delay, and more reports |
| all else from `76388d2` to `972ea74` | nothing loosened. `47702ae` tries only its set-up again, and the checker only got stricter |
| `972ea74` to `446813c` | no fault test and no row of the checker changed, and four tests were added. With the two fixes switched off, the three that run clusters fail. The two of power cuts are skipped without the right to mount |
| `3849910`: the archive's tests expect the log's clock in an export | as strict: every line is still compared, and they fail without the fix. The checker is unchanged. But the client now treats any refusal that lists too few reports as no answer, so the checker would no longer see a node that sent one whole |
| `4f1c449`: `make trial` moved to seeds 4001 to 4005 | not a fault test, and its limits are the same. Seeds 3001 to 3005 had found two bugs, which were fixed, so they were no longer fresh ([audit.md](../audit.md)) |
| `9525cf4`, `9d9355e`: the test of a seam became a family | stricter. The first case has the same reports, losses and length, and must now keep one id too. `9525cf4` left the checker's perfect story without receipts, so that its test failed until it logged them |
| `d10b61d`: the starved writer's test expects `ErrBusy`, where it read an export | **looser on availability,** by two readers. The check was nine minutes old, and the same change made a node refuse history while a writer is 20 s behind: put back, it fails with that refusal. An export is promised to be whole or to fail, so we left it, and added `TestWhileOneWriterStarvesItsPeersExportAndItGivesNoPart` |
| `5cf7771`: the unreadable snapshot, after it had failed once | the system was fixed. The checks are the same, and a case was added |
| all else from `3849910` to `d32fb12` | no test was deleted, and no limit, wait or seed changed. |
| `9a2f68c`: the checker waits 12 s, not 7, before it compares exports | as strict. The range ends 0.5 s after the load, and its handovers may be logged for 10.5 s more. Every byte is still compared, and no deadline is measured in that wait |
| `571099f`: the row of ids left the scorer | stricter. It still sees a repeat within one region, and now the finals of outages too. With three nodes, a seed gives the same faults as before |
| `5aa4048`: the perfect story logs receipts | sound, as replicas do the same. Without them it shows 28 ids twice, so the row was right to fail it |
| `018612c`: a past run is scored from its simulation, not its export | the same limits. It takes every scan for accepted, which none of its three rows depends on. It holds no track to the floor whose source is 20 s older than the sample, and says how many. No fault test uses it |
| the archive's harness, since `3849910` | it gained two hooks, and tells the writer what was computed, as a replica does. No comparison changed |
| all else from `d32fb12` to `a68e1bf` | only additions. The reviewer wrote `--leaders` and two tests, which the next one read |
| `56dd73a`: `--leaders` | its timing is right, but **it could not fail for a lost handover:** a build whose followers never send one passed 36 faults. Since `ac33440` the checker finds them, and that build lost 113 of 1,512 in 16 faults. The real one lost none |
| `56dd73a`: the late restart, and the starved writer | both can fail: the first if a ledger is recalled 30 s short, the second if a starved node exports |
| `f6293fc`, `a68e1bf`, `6bfc21c`: the young track, the single label, the writer's turn | each fails with its fix taken out |
| `7169f34`: the checker recomputes a final with its logged settlement | **looser:** any settlement would have passed. Since `ac33440` it must follow from the recomputed proposals |
| `7169f34`, `bb5ff1e`: other tests take a final as proposed, or wait for its settlement | as strict |
| `170c0ea`: the node that missed the making of a log | **it did not show the bug.** Without the fix all three nodes became ready, and the test then panicked, as it also did now and then with the fix. It went with the fix |
| `0dc9908`: a crossing may be proposed twice after 8 s without a handover | **looser on proposals,** and as strict on what is shown: once in revision 0, and once in the settled final. But it settles perfectly while every handover is lost, which two regions that cannot reach each other would not |
| `089db2f`: `TestRevisionsComeOnlyOnRequest` awaits each cut before the next | **looser:** three at once no longer have to arrive. It is no fault test, and streams now leave revisions out on purpose |
| `37163bd`: a log that a replica has missed is not founded | it fails if the gate waits for that log, and passed 3 times of 3 as it is |
| `c286462` to `49749bf`: the row of gaps, the checks of settlements and handovers, the outages of single regions | stricter, and the three older rows of seams are the same. Two things are lenient: an empty settlement always passes as one that heard nobody, so only the rows of seams can fail it; and handovers to a new region before it takes over are not counted at all |
| `bb5ff1e`: the archive's harness compares a final once it is settled | as strict. Made to fail on any final that is not settled at once, every older test passes, so none is passed over. With ids spoiled in a checkpoint it fails |
| `7169f34`: `TestARegionResumesFromAnyCheckpoint` compares finals as proposed | stricter: the same digests, and the proposals too. It fails with ids spoiled. But it has never logged a handover, and passes if a checkpoint loses its courses, or when its neighbours were last heard. `TestARegionResumesWithWhatItKnewOfItsNeighbour` was added for those, and fails with either loss. It found no fault, nor did 588 resumptions in the outage model, compared once |
| `5c0c82f`: `TestRevisionsComeOnlyOnRequest` | put back line for line |
| `9f710a5`, `6fb78dd`, `07c490e`: four new tests | only additions, and each fails with its fix taken out |
