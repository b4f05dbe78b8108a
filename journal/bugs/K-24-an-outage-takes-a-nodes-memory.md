# K-24 An outage took a node's memory

**Found by** `make outages`, and profiled by an independent audit: 5.1 GiB, for a limit of 4.

**How it showed.** Each row is one run of its first half. The first two are of another machine of 32 cores. The rest shared 32 Xeon cores with other work, at a load of 25 to 70.
In every run the pictures were late from second 16, before any outage, and never came back: two such cores do not carry the coast at all. That is [P-5](P-5-deadlines-need-cores.md), and `make outages` still fails on it.

| | the largest node, MiB | timely reports refused |
| --- | --- | --- |
| 18c5b366 | 6,702 | 40% |
| 20d1e383 | 8,317 | 44% |
| 20d1e383's code, twice | 8,240 and 7,884 | 36% and 42% |
| with the backlog on disk | 5,240 | 47% |
| and fewer steps under way, and the ceiling | 5,883 | 39% |
| and the changes to leaps, replays and snapshots | **3,819** | 51% |

The outages themselves are 36% of a run. In the last, the load lacked cores too, and sent a hundredth of its scans over 11 s late. So the last column says little.

Three later runs, at a load of over 100, reached 3,698, 3,755 and 3,695 MiB. The first had four cores a node, and the last `--own-addresses`. Their loads were so starved that over 90% of the reports were refused, so they prove less.
A fifth of the coast ran beside 20d1e383, with one outage of 25 s. Both had pictures back in 6 s and acknowledgements in 3 s, at 1,716 MiB against its 1,824.

**Causes,** from profiles of the heap, and what was done about each.

| alive | what it was | now |
| --- | --- | --- |
| 2 GB | the reports of queued steps. The queue is of 120 records, which in a hurry are 100 s | they wait on disk, but for the seconds that either memory is about to read (`replica/park.go`) |
| 0.4 GB | encoded live memories of overtaken finals, and checkpoints that wait for the writer | on disk too |
| 1 GB | trackers' memories: each of two lanes held up to seven steps | a lane with a backlog has as many as there are cores |
| 1.4 GB | bookmarks. Finals that had been leapt over still gave way to the live steps, and held on to them. Gob also copied each memory | those finals go at once, and the memories are outside the gob |
| 0.8 GB | the writer's replay, a second sector, which then got one step in 3 s | it begins once the replica has caught up, or after five minutes. Meanwhile the writer takes its peers' stretches |
| 1.1 GB | closing the stretch that has the outage, with a checkpoint for each 15 s of it | they wait on disk, and are written one by one. This came after the last run above |

The collector also gave 40% of room on top of each brief peak. The process now has a ceiling of 3,655 MiB, which rises only with what has been alive for 15 s.

**What the last fixes had added.** We did not profile 18c5b366. In 20d1e383's profiles, the encoded live memories are theirs: that was the first attempt at this bug, and each is decoded again for its snapshot.

**Taken back:** three checkpoints at most for an outage. A final from the middle of a long one would have taken minutes to fetch.

**Not built.** To stop reading the log bounds memory too, but stops the verdicts, and the sites' repeats then take the cores. To read the reports from the log again needs a second sector, to judge them.

**Cost.** A replica that is over 18 s behind writes about 20 MB a second more, to files without names in `data_dir`. With under 2 GiB free it keeps its backlog in memory, and says so. A node that cannot read such a file back for 10 s ends.
History can be later after a leap.

**Not bounded by this:** the keys and long labels of queued reports stay in memory, and after five minutes a replay does begin beside late steps. No run was that long.

**Tests.** `TestABacklogWaitsOnDiskAndGivesTheSamePictures`, `TestABacklogHasNoMoreStepsUnderWayThanCores`, `TestOvertakenFinalsThatWereLeaptOverAreLetGoAtOnce`, `TestAWriterReplaysNothingWhileItsReplicasStepsAreBehind`,
`TestOnlyWhatStaysAliveRaisesTheCeiling`. `TestOvertakenFinalsDoNotDoubleASectorsMemory` now parks its finals, as a replica does, and keeps its limit.
