# Checking the promises under faults

The checker and the faults were written from the contract and the public interface, apart from the service. [docs/promises.md](../docs/promises.md)
says what is checked and how to run it. This is what was run, what it found, and where the checker itself was wrong. [The last check](#the-last-check) has the figures of the full coast.

## Choices

**Hashes in memory, not a recording.** Nine minutes of the full coast are 67 million reports. A report is kept as 32 bytes: hashes of its
label and values, and when it was sent and answered. A picture is kept as its digest and 16 bytes for each source. Such a run peaked at 13.5 GiB and 2 cores,
and reading the exports back and recomputing the finals took about three minutes. The price is that a record cannot be checked again later.

**Recomputing from a region's own records.** We first meant to feed the exported reports to `coastpic fuse`. That is exact only if no copy to a
neighbour and no handover was ever too late, and any loss of the majority breaks that: the short set's first run lost 147 copies, and run B lost 389,258. So the export
got `margins=true`, and each region is recomputed from what it accepted, in order of the records' own times. The seams are checked apart: a report acknowledged
in time must have its copies, and a copy must be of a report that counts at home.

**Proxies, not namespaces,** so that partitions work in `make test` without root. There is one for each port, which finds its caller in `/proc`, because
NATS passes addresses on and would get round a proxy for each pair. They delay and hold bytes; real packet loss was tried only on separate machines.

**A real ext4 for each node.** Its shutdown request drops what was not synced, as a power cut does. Two of the bugs showed only there.

## Five nodes, and every final

Somebody who had written none of the service listed the promises again, and checked the changes to seams, restarts, history and placement as they were made. Each new check has a planted break.

| what got through | now |
| --- | --- |
| Only three nodes were ever struck | `--nodes 5`: single regions lose their majority, the cluster is cut in two, and replicas are struck as they move |
| The row of ids saw only the finals that were served within 4 s, **and so not those of outages** | the rest are fetched from history, and a final that is missing fails |
| One vessel under two ids | two rows, [below](#one-vessel-under-two-ids) |
| An acknowledgement by one region without its majority | the row is kept by region |
| No outage outlasted a track; small clusters never got JSON scans | `--outages`, `--plain-clients` |

The runs shared four cores, two at a time. *Seamy* is a strait of 250 to 400 vessels among 200 others, with two sites to a region.

| commit | seeds | nodes | besides | faults | safety |
| --- | --- | --- | --- | --- | --- |
| `d1edb83` | 61 to 63 | 3 | splits | 74 | **11 ids twice** in seed 63. **None recovered within 90 s,** from the moment that we started two more clusters and some tests on the same cores |
| just before `9a2f68c` | 64, 65 | 5 | splits | | **no findings:** those two, which we stopped |
| `3e352c2` to `b8eff64` | 66, 68, 72 | 5 | unasked moves; splits, asked or not; JSON | 86 | all kept, with 7 moves and 10 splits |
| the same | 67, 69, 71 | 3 | splits; seamy; outages | 68 | all kept |
| the same, and `388b4db` | 70, 73 | 5 | seamy | 48 | **reports listed by two regions,** twice in each |
| `9d9355e`, with two fixes, and `6b24135` | 73 again, 76, 78 | 5 | seamy; unasked moves; splits | 73 | all kept, with 7 moves and 5 splits |
| the same | 74, 75 | 3 | outages; splits; JSON | 42 | all kept |
| `6b24135` | 77 | 3 | seamy, outages | 6 | **one vessel under two ids for 6 s** |

No run lost or doubled a report in a log, and every final recomputed. The starved clusters' nodes could not finish handshakes through the checker's proxies, and served their history once the load had stopped. We blame the rig, but have not proved it.

- **The ids twice** came from stalls between a handover and its receipt, which left two regions with different courses. `9d9355e` repeats a vessel's first course.
- **The reports listed twice** were worse than a double. Honest broadcasts that an outage had left old were taken for false ones, and pinned on dark vessels 2 km away, with no flag. We traced that in seeds 63 and 73, and 70 looks the same. `761ad2e` fixes it.
  A dark track still remembers an MMSI that was once pinned on it, and gets it back whenever its owner coasts.
- **Seed 77 is not fixed.** Just after a partition of 17 s, one region showed a vessel by its old course. Its neighbour had founded it anew on the same nine labels, and took no name from the first three handovers. We do not know why.

### One vessel under two ids

At first any report that two regions listed under different ids was taken for one vessel shown twice. The full coast then broke that row 46 times in 2.4 million track-seconds, under single faults. So we held faultless offline runs against their truth:

| run | final track-seconds | two vessels, with one label placed differently | one vessel under two ids |
| --- | --- | --- | --- |
| `coast`, seeds 1 and 7, before `9d9355e` | 3.6 million | 2 | 6: one dark vessel with one radar label |
| seamy, 1,200 vessels, seeds 1 to 4, `9d9355e` | 1.2 million | 2 | 0 |

The first sort shared one label of 10 or more, as did the five of the 46 that were printed. It is a wrong source, but no double. So *a final shows each vessel once* now counts tracks that share half of their labels, and we left the first row as it was.
**Both can fail with no fault.**

## The last check

Somebody who had written neither the service nor the checker ran it on `446813c`, and part of it again on `3849910`, which fixes two things that it found. **No log lost or doubled a report, and the replicas always agreed.
But at the full coast's load five runs of seven broke a row of safety,** in three ways: a bug in our client, a bug in the export, and ids shown on both sides of a seam after outages.
**The last of these remains,** and broke all three runs on `3849910`. **The deadlines were missed there too, on four cores by far.**

### On one machine

Scenario `faults`: 12 sites and 100 vessels in five regions, on 16 cores of a shared machine, with the nodes' file systems in memory.

| commit | seeds | faults | splits | safety |
| --- | --- | --- | --- | --- |
| `972ea74` | 31 to 36 | 244 | | all kept |
| `972ea74` | 41 to 44 | 136 | asked for | **42 and 43 never recovered:** a trim past a quiet region's snapshot and then a power cut on all; a full disk that let JetStream delete a Raft log |
| `446813c`, with both fixes, by `make faults` | 1 to 6 | 242 | | all kept |
| `446813c` | 41 to 44 | 163 | 15 | all kept |
| `446813c` | 51 to 54, and 56 | 202 | 18 | all kept |
| `446813c` | 55 | unfinished | | **no findings:** a hang-up signal ended a frozen node |
| `446813c` | 55 again | 41 | 3 | all kept |
| `3849910`, by `make faults` | 1 to 6 | 242 | | all kept |
| `3849910` | 41 to 44 | 163 | 15 | all kept |

At `446813c` that is 648 faults, 3.7 million acknowledged reports and 21,151 finals recomputed. The signal came as the shell that had started the run ended, and a stopped `sleep` that we
started in the same way got it too, so we ran that seed again. It probably also explains a node that vanished in our very first runs.

### On separate machines

Four clusters of three virtual machines ran `446813c` side by side, under the same faults, each with `coastpic check` on a further machine: the full coast and 400 consoles.
**The machines of four cores were nearly full with no fault and no checker:** 2.6 to 3.4 cores were busy, counting the tunnels that carry their traffic, and up to 0.5 more was stolen ([speed-results.md](speed-results.md)).
So we added the cluster of eight. The checker is itself a heavy reader: it fetches two whole pictures of every region and second from every node.

| faults | cores | besides | acknowledged reports | finals recomputed | safety | sent within 8 s, not accepted |
| --- | --- | --- | --- | --- | --- | --- |
| 21, one machine at a time, 22 s apart | 8 | a console of revisions | 65.7 million | 9,026 | all kept | 0 |
| the same | 4 | | 30.9 million | 8,980 | all kept | **30.8 million** |
| the same | 4 | a console of revisions | 21.1 million | 8,941 | **a cut answer** | **40.7 million** |
| the same | 4 | plain JSON sites | 3.2 million, in 210 s | | **no findings:** the checker ran out of 32 GiB | most |
| 29, overlapping: power lost on all three times, all killed, a three-way partition | 8 | a console of revisions | 54.3 million | 7,253 | **13 ids twice** | 4.8 million |
| the same | 4 | | 26.1 million | 5,746 | **81 ids twice; a cut answer** | 28.4 million |
| the same | 4 | | 26.6 million | 5,829 | **25 ids twice; 27 finals did not recompute** | 28.5 million |
| the same | 4 | | 28.3 million | 6,014 | **9 ids twice; a cut answer** | 27.4 million |

**A cut answer** broke two rows each time. One counted 3,261 reports as `retry`, and listed 2,128. The checker took the other 1,133 as saved, and no log had them; the two later ones made 40 and 378 reports look lost. Our client ignored an error in reading
the body of a refusal, and the binary form still decodes if it is cut where an entry ends. We did not see the cut itself, but a test that makes one gets just such an answer. `Post` sends the scan again all the same, so only its hook `OnRetry`
was misled.

**The 27 finals were right, and the export was wrong.** It gave a record's own stamp as `logged_ms`, and not the log's clock, which is the highest stamp so far. One handover was stamped 35 ms before a final's cut, and logged 82 ms after it. The region rightly did without it, and the checker did not.
From that region's history, going by the clock gives the digests that were served, and going by the stamp gives the checker's. `coastpic verify` found nothing wrong on any replica.

`3849910` fixes both. We then repeated the 29 overlapping faults on it, with three of the same seeds and fresh machines. Neither came back, though the export's had shown in only one run of seven.

| cores | acknowledged reports | finals recomputed | safety | sent within 8 s, not accepted |
| --- | --- | --- | --- | --- |
| 8, with a console of revisions | 53.4 million | 7,140 | **4 ids twice;** the other twelve rows kept | 5.8 million |
| 4 | 32.3 million | 5,944 | **14 ids twice;** the same | 23.7 million |
| 4 | 36.7 million | 6,249 | **15 ids twice;** the same | 19.6 million |

**Ids shown twice are not fixed.** That is 161 of 31 million track-seconds, in seven runs of seven. Those that the checker printed were during or after a loss of the majority, and most were on the seam inside the strait. Up to 270,000 copies in a run did not reach a neighbour in time, and we
take lost copies and handovers to be the cause. [docs/promises.md](../docs/promises.md) names this limit, but the contract does not allow it, so the row stays strict.

After all nodes had been down for 3 to 5 s, the last console waited for a picture up to 25 s on eight cores, and 131 s on four, where further faults struck before it had one.

**Four cores collapsed.** Under single faults one cluster was overloaded before any fault, the other two from the first kill, and none recovered while the load lasted. They accepted 13 to 38% of the reports.
Every cluster that was checked to the end caught up unaided once the load stopped. Meanwhile:

- **Memory had no useful bound.** One node reached 12.6 GiB, and another had 6 GiB of live records and computed pictures after four minutes. The profiles point to the queue of history's writer, which may hold a million
  reports for each region, and each record's cuts with it, while the writer waits for its turn to encode. It has since been bounded ([short-of-cores.md](short-of-cores.md)).
- Up to 30% of a node's processor time went on computing pictures that somebody had asked for, and replicas that had restarted were replaying history besides.
- Nodes logged `a stretch of history cannot be repaired: restore it from a backup` when their peers were only slow to answer.
- We saw no storm of elections. Under single faults no node lost more than nine regions in a second to a higher term, nor 70 in the run; on eight cores, three.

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

### What the checker still does not see

How late a final is beyond 14.5 s. A late report's delay to any second but its own. A stale copy from the margin in a revision before the final. The tracks inside the compact stream, `/v1/sites` and tokens.
Five replicas, nodes that are being added or drained, and wrong sites have not been struck under it.

## Earlier checks

### On one machine

The bugs are in [bugs-found.md](bugs-found.md).

| commit | seeds | faults | splits | what broke |
| --- | --- | --- | --- | --- |
| just before `fc66cd7`, and `b58fd37` | 1 to 8, 1 to 6 | about 300 | | three clusters never came back from a power cut on all nodes. Two failed by faults of the checker |
| `0ea5114` | 1 to 6 | 242 | | nothing |
| `77869b8`, with the change of run C | 11 to 16 | 300 | | a node never came back from a full disk |
| `75164eb`, with the same change | 11 to 16 | 300 | | nothing |
| `e67ab8d` | 1 to 6 | 242 | | a revision 0 was cut early, in a flapping partition |
| `2af0a5b`, with the fix, and `0e12c35` | 1 to 6, twice | 484 | | nothing |
| just before `1548034`, and `7c1e452` | 21 to 24, twice | 162 | 20 | seed 24, both times: a revision 0 was cut early while **two** clocks were 0.4 s ahead |
| `e67ab8d` | 25 to 27 | 90 | 11 | nothing |
| `0818e9a` and `2fd60f6` | 31 to 34, twice | 178 | 18 | nothing |
| `8dfbdc7`, with repeats moved to another region | 1 | 4 or more | | three reports were accepted in two regions |
| `1b628b2`, with the fix | 1 to 6 | 242 | | nothing |

**A clean run is weak evidence.** All of these bugs but the first came after a clean run of 242 faults, as did the last check's. New seeds and new kinds of traffic found them.
**Seed 24 is not fixed.** Two wrong clocks of three are outside the promise, but the checker cannot know that, and we left it strict.

### On separate machines

The full coast on three virtual machines, with `coastpic check` on a fourth. Every run that gave findings kept every promise of safety, and none met the deadlines.

| run | cores | commit | faults | acknowledged reports | worst picture | sent within 8 s, not accepted |
| --- | --- | --- | --- | --- | --- | --- |
| A | 4 | `fc66cd7` | 21, one machine at a time | 60.8 million | 2.35 s, without the last two faults | 35,297, likewise |
| B | 4 | `0ea5114` | 29, overlapping | 44.7 million | 39 s | most, for half a minute after each outage |
| C | 4 | a change that was not kept | 10, one at a time | **no findings:** it stopped, and the checker ran out of memory | | |
| three more | 4 | `2af0a5b` | as A and B | **no findings:** all collapsed, to 2% of their reports | | |
| D | 8 | `2af0a5b` | as A | 66.8 million | 6.49 s, with a slow disk; otherwise 1.74 s | 8,433 |
| E | 4 | `f9c17ad` | the last 8 of A | 28.0 million | 2.26 s | 0 |
| F | 4 | `f9c17ad` | those, and 8 more | 44.4 million | 16.6 s: it never recovered from an empty disk | 4.1 million |
| G | 4 | `f9c17ad` | as B | 33.6 million | 106 s | 15 million |

What they taught:

- **Run A was lucky.** Its commit collapsed too, on the machines of the three that did. Since then we run three clusters side by side. The collapse led to [overload.md](overload.md),
  and run D's slow disk to [log-failover.md](log-failover.md).
- **A script of faults can take the majority by accident.** In run A ours restarted a node before its port was free, and in run C a node never caught up. The next fault then spoiled a second disk, and the cluster stopped, as it should.
- **Run C changed the code and the machines at once,** so it could not say which was to blame.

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

### Doubts that remain

- A turning vessel that nobody has heard of for 13 s is overconfident (NEES 22 in 4-D, seen once, in an outage). Such seconds are too few to move the mean.
- A disk that stalls for long enough sets off the alarm for a hung JetStream, and the node starts itself again. That restart has been seen to work, but not on the deadlock that it is for.
- Twice a console skipped one second close to a split while faults were striking. Twelve splits without faults skipped none. We have since mended two ways in which a short silence skipped a second ([bugs-found.md](bugs-found.md)), and cannot prove that it was those.

## Reviews of the tests

Each change to a fault test was read by somebody who had not written it. **Two changes had made a test looser,** and both were undone.

| change | finding |
| --- | --- |
| the catch-up over a slow link became a benchmark with no limit | **looser.** `76388d2` put it back line for line |
| the test of another history gained a wait, after it had failed once | **looser,** and it hid a real race. The first timing is back in `make test`, and the race is closed ([old-disks.md](old-disks.md)) |
| the same test stopped naming the hashes | looser, and right: either finder will do. `TestAReplicaIsOutvotedOnItsHashesAlone` restores the demand, and fails if the comparison is switched off |
| `tempt` waits for its node | stricter. On stock JetStream three of the four tests lost records; the flipped bit failed by never becoming ready |
| the slow reader's smaller pictures | stricter: it allows 50 of 100, not 59 of 60. It gets 10, and 100 without the short queues |
| exports compared once closed; the scorer told real answers | sound. The floor is not checked for a track whose source the scorer has dropped: that was 64 tracks in runs F and G |
| `171e5f7`: three tests of the gateway's windows became six of its queue | as strict, by two readers. The slow log has the same rate and delay, and more reports |
| all else from `76388d2` to `972ea74` | nothing loosened. `47702ae` tries only its set-up again, and the checker only got stricter |
| `972ea74` to `446813c` | no fault test and no row of the checker changed, and four tests were added. With the two fixes switched off, the three that run clusters fail. The two of power cuts are skipped without the right to mount |
| `3849910`: the archive's tests expect the log's clock in an export | as strict: every line is still compared, and they fail without the fix. The checker is unchanged. But the client now treats any refusal that lists too few reports as no answer, so the checker would no longer see a node that sent one whole |
| `4f1c449`: `make trial` moved to seeds 4001 to 4005 | not a fault test, and its limits are the same. Seeds 3001 to 3005 had found two bugs, which were fixed, so they were no longer fresh ([audit.md](audit.md)) |
| `9525cf4`, `9d9355e`: the test of a seam became a family | stricter. The first case has the same reports, losses and length, and must now keep one id too. `9525cf4` left the checker's perfect story without receipts, so that its test failed until it logged them |
| `d10b61d`: the starved writer's test expects `ErrBusy`, where it read an export | **looser on availability,** on purpose: a node refuses history while any of its writers is 20 s behind. The export is still compared in full afterwards |
| `5cf7771`: the unreadable snapshot, after it had failed once | the system was fixed. The checks are the same, and a case was added |
| all else from `3849910` to `d32fb12` | no test was deleted, and no limit, wait or seed changed. The checker waits 12 s, not 7, before it compares exports, since handovers can be logged for that long; that and the story's receipts were written by the reviewer |
