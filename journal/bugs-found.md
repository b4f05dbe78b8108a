# Bugs found

*Most of these bugs were in [the first version](README.md#the-first-version). Those about seams, splits, settlement and JetStream went with those mechanisms, as did their tests.*

Each bug that could have lost data or given a wrong answer, how it showed, and what now guards against it.

## History

- **No checkpoint that held a report could be read back.** `Report` had `UnmarshalBinary` but no `MarshalBinary`, so gob
  wrote it one way and read it the other. Found by the first run of the archive's tests.
- **A replica could skip stretches, and nothing fetched them until the next scrub.** Its writer went on from a peer's newer
  file. With a month of history a scrub takes days, and two such replicas would have stopped the trim. Found by a test
  that missed a file. The trim now fetches what it needs, and a recovery starts the scrub afresh.
- **After a change of rules, a repeat over 15 s old was `late` and not `duplicate`,** but only on replicas that had not
  restarted since. The region was begun anew from 15 s of log. It now reads two minutes of history.
  `TestHistoryGoesOnUnderNewRules` found it.
- **In the half minute after a change of rules, an export called every report from just before it `accepted`.** The replica
  had passed over them, and no refusal was on record. Found by reading; the same test guards it.
- **A node with an empty disk and silent peers gave a short export with status 200, and 404 for kept pictures.** Both are
  503 now. Found by reading; `TestANodeThatLacksHistoryAndIsCutOffSaysSo`.
- **Deleting the history on every node stopped the trim for good,** until the disks filled. Found by reading;
  `TestARegionGoesOnWhenItsHistoryIsDeletedEverywhere`.

## Nodes

- **A cluster that had been overloaded for some seconds did not recover,** and reports that could have counted became late.
  Found by accident under the full coast: see [overload.md](overload.md). `flow_test.go` and `queue_test.go` guard it.
- **An export from a replica that lagged a little could leave out an acknowledged report.** It now waits for a tick of its
  own. Found by reading; no test makes a replica lag for it.

## Under faults

These were found by the checker ([fault-checking.md](superseded/fault-checking.md)).

- **After a power cut on all three nodes, two or three called their logs damaged, and the cluster waited for ever.** Nothing was
  lost. In a quiet region all that the last snapshot had synced was trimmed, so the stream's one block held only a mark of that
  sequence and an unsynced, torn tail. The scrub looked for a message that reached the snapshot, and found none. It struck 3 of
  14 clusters, and only on a real file system: the block ended in zeros up to a page. The mark now counts, but only the
  first, and only if it is the snapshot's own sequence, since a truncation leaves marks above live messages.
  `TestAPowerCutIsNotDamageWhenAllThatWasSyncedHasBeenTrimmed`.
- **A power cut on all nodes could stop a quiet region for good.** `coastpic faults --splits` found it on seed 42, though it needs no split. The trim had passed
  the region's snapshot and deleted every synced block, and the cut emptied the one that was left. Each replica stood at 0, below its snapshot, and waited for a leader
  to send what was trimmed everywhere. All later records were safe in the Raft logs, but out of reach. The log's own power cuts had never trimmed.
  Such a stream is now set to its snapshot's last record before the store starts. The proof that nothing is given up is the trim's own entry in the Raft log,
  which is synced before any block goes. We rejected two other ways without building them. The seal learns of a trim up to 0.2 s too late to be that proof.
  And never trimming past any replica's snapshot would let one absent node stop the trim, or else fail to protect it.
  `TestAPowerCutAfterATrimPastTheSnapshotLosesNothing` and `TestPowerCutsAmidTrimsLoseNothingAndNeedNoAdministrator` both hang without the mend.
- **After a full disk, a node could stay `standing down` for good.** Nothing was lost, but the cluster was left without a spare. It showed once in 300 mixed faults,
  and again within 370 that were mostly full disks, this time with stacks. nats-server 2.15.3 deadlocks with itself: `compactLocked` holds the store's lock, its flush
  fails, and `rebuildState` takes that lock again. Nothing in the process can undo that, so a node whose JetStream has not answered for 20 s now logs its stacks and
  starts itself again, under the same process id. `TestOnlyWhatNeverEndsIsCalledHung` guards the alarm; only `make faults` can meet the deadlock itself.
- **A full disk could cost a node its Raft log.** Seen once, by `coastpic faults --splits` on seed 43. Another node had a cut file, so two disks of three were condemned and the
  cluster waited for an administrator. JetStream skips an entry that it has no room for and shuts down in the background. The next entry came 3 ms later and did not fit, so
  `resetClusteredState` deleted the log, before our survey (every 50 ms) stood down. It would do the same to a running voter after any other mismatch. Both errors are
  logged first by the goroutine that applies the entries, and our logger now ends that goroutine, so there is no race left to win. We did not build the other ideas: ballast or
  a margin loses to a disk that fills at once, and hard links would mend the log only after the node had voted without it. `TestAStreamThatCannotBeWrittenKeepsItsRaftLog`
  refuses the stream's writes alone. It failed 6 runs of 6 before, and none of 6 after. A mismatch without a full disk is tested only at the logger, and an unreadable snapshot by `TestASnapshotThatCannotBeReadIsSetAsideWithItsRaftLog`.
- **So could a disk that filled while JetStream started.** Found by reading: it deletes the Raft log of any stream that it cannot open. And where the Raft log was what failed to open, the
  replica stayed missing until the watchdog blamed the files. It logs both first, so the same halt serves. `TestADiskThatFillsAsTheStoreStartsKeepsItsRaftLog` lost the log before, and keeps it now.
  Files that really cannot be opened must still be given up, and the error does not always say which it is, so that takes ten starts in a row (`TestAStreamThatNeverOpensIsSetAsideWithItsRaftLog`).
  By hand, with the fix, we filled a real ext4 disk at a random moment of each of 40 starts, and no log was lost. 2 of them failed to open the replica.
  A third path showed when the test of an unreadable snapshot failed once. If entries follow the snapshot, JetStream first takes the stream back to it, and on any error leaves the replica idle. Nothing was lost, since
  the watchdog set the files aside after 20 s; but it would have done so for want of room too. That error now halts the store like the others (`TestASnapshotThatCannotBeReadAfterAKillIsSetAsideToo`).

## In failing over

- **A reader that asked for a picture just before it was cut could wait 20 s.** A node said "not yet" only once every replica in reach agreed, and a dead one
  stays in reach for a second. Found as finals that came at 13.55 s on two clusters. `TestADeadReplicaDoesNotHoldUpAReaderWhoAsksEarly`.
- **Over HTTPS the client never left a dead node early.** HTTP/2 reports a cancelled request without its cause, so the client did not know its own pulse for silent, and
  the test used plain HTTP. Found as finals that came at 12.06 s. `TestADeadNodeIsLeftEarlyOverHTTPS`.
- **A failed node's clients all went to the same neighbour.** Half now go round the other way. `TestAFailedNodesClientsGoToBothOthers`.

## In the second check

- **With every clock right, a partition could cut a revision 0 early, without reports that had been acknowledged.** `make faults` found it on seed 1, in a flapping
  partition. A node took a peer's clock to have been read halfway through the round trip. A question that is held up breaks that by up to 0.2 s, which is twice a picture's grace.
  We found that by reading, as no offset is logged. A reading now moves the clock only as far as it proves. `TestASlowAnswerDoesNotMoveTheClock`.
- **One machine's failure could stop a cluster of 4-core machines for as long as the load lasted.** Each site sent its whole backlog again at once. One node was refusing
  1,060 scans a second, where it usually takes 80, and the cluster accepted 2% of the reports. The client now sends one refused scan at a time:
  `TestRefusedScansAreSentAgainOneAtATime`. That is a relief, not a cure: one of two such clusters still stayed overloaded. The cure came later, in the nodes: see [overload.md](overload.md#part-two-clients-that-send-everything-again).
- **After `coastpic admit`, the missing node could come back, lead, and keep its old history.** The help said that it must not return, and
  nothing stopped it. `TestAReplicaWithAnotherHistoryIsReplaced` failed once in ten runs of the log's tests: the node won an election with a higher term,
  was outvoted on its hashes, copied the logs afresh, and was ready while it lacked 300 of 301 acknowledged records. The other two kept them. It seems to have copied
  back its own Raft entries. Raising its term on purpose did not bring that back in three tries, so the cause is read from one set of logs.
  The admitted node now remembers the missing one's disk as old, and the test demands that the gate catch it.
- **Catch-ups starved each other.** A leader queued up to 64 MB for a lagging node, on the connection that also carries votes. We had cut one of JetStream's
  timers from 5 s to 1 s, to shorten a sleep. It is also how long a catch-up waits for its first record, so those behind the queue gave up, again and again.
  Found in the logs of a run of the full coast, where one node had 164 such stalls. `BenchmarkCatchUpOverSlowLinks` needs 8 s at the least:

  | on its way at once | patience | runs | time | stalls |
  | --- | --- | --- | --- | --- |
  | 64 MB | 1 s | 4 | 20 to 27 s | 8 to 17 |
  | 64 MB | 3 s | 1 | 24 s | 10 |
  | **2 MB** | **1 s** | 4 | 9.2 to 9.5 s | 0 |
  | 2 MB | 3 s | 1 | 9.8 s | 1 |

  Run C's collapse was probably the storm of repeats above, and not this. We first guessed that the time went on sending everything again. It does not: the links carried only 1.06 to 1.86 times the logs.
- **One site's flood could have split a region, which cannot be undone.** A site may send a node 900,000 reports in a burst, and the region's load counted them all.
  The busiest site no longer counts. Repeats never did. Found by reading; `TestNeitherRepeatsNorOneSitesFloodAddToTheSharedLoad`.
- **After a split, a feed could warn for ever of a region that no longer touched its box.** It now lists the regions every 3 s. Found by reading;
  `TestScenesThroughAStraggleAndAnOutage`.

## The log

- **A follower with a slow disk queued entries in memory without limit.** Found by reading; see [log-failover.md](superseded/log-failover.md).
- **After `coastpic admit`, an old history could still come back:** early, or on two nodes, or on a node that had never stopped. See
  [old-disks.md](superseded/old-disks.md); `TestAnOldHistoryThatKeptRunningIsFenced` and `TestTwoMissingNodesAreFencedAndKeepWhatOnlyTheyHold` lose records without the fence.
- **A lagging node took a trim for damage, and set all its logs aside.** Nothing was lost. We had blamed a reset of the stream. In fact the leader trimmed records that it
  had yet to send, and sent "deleted" in their place; the trim itself comes only after the catch-up. A record that a peer has trimmed now reads as trimmed.
  `TestATrimDuringACatchUpIsNotDamage` fails without that.
- **An emptied node could skip a region's barrier, and acknowledged records were lost.** For a moment after a restart
  JetStream has a stream but not yet its group. We took that for a log with one replica, and the node told its peers that
  it led the region alone. The emptied node concluded that the region was not its own. The test of the empty disk failed
  once on a busy machine, and reading the logs gave the cause. Such a replica now claims nothing
  (`TestAReplicaWithoutItsGroupClaimsNothing`), and barriers go to every region. The same claim let a node say that it
  was ready too soon.
- **A copy of a disk made just before all the nodes stopped passed the gate, and records were lost.** No peer's seal
  remembered a newer counter. `TestLossWhenAnOldDiskVotes` found it; the most suspect disk now waits for the others.
- **A barrier counted once it was committed,** though a replica that is catching up from a snapshot acknowledges entries
  before it has the records. Found by reading. It now counts once a majority has stored it.
- **A folder restored within half a second looked untouched.** Found by a test that expected a refusal; see [old-disks.md](superseded/old-disks.md).
- **After a partition, a former leader's replicas stood still for 10 s and more.** Found by the failover benchmark; see
  [log-failover.md](superseded/log-failover.md).
- **A region that was moving away looked like a hole, and its node set all its logs aside.** Nothing was lost. Found by the
  test of draining. A hole now counts only if it stays.
- **A node that was killed just after it joined, and then drained, did not know it;** and nodes restarted just after a
  drain waited for the drained one. Both facts now reach the seal first. Found by the same tests.
- **`coastpic admit` on an empty disk beside one survivor elected nobody.** Found by the checker;
  `TestAnOverrideRevivesAnEmptyDiskBesideOneSurvivor`.
- **One step of the tests of losses sometimes did nothing:** the append that tempts the survivors went to a connection
  that was already closed. Found because bare JetStream passed. It now waits until the node answers.

## Fusion

- **A reused label carried an id across a seam to a vessel 7 km away,** and two regions then showed that id for good. Found by the first
  acceptance run. `TestAReusedLabelDoesNotCarryAnIDToAnotherVessel`.
- **Reused labels took one id into two regions, 13 km apart.** Found by printing each repeated id ([seams](superseded/seams.md)).
  `TestReusedLabelsDoNotTakeOneIDIntoTwoRegions`, `TestAReusedLabelDoesNotFoundOneIDTwice`.
- **Two regions that had different reports both showed a vessel on their seam.** `TestAVesselOnASeamIsShownOnceThoughCopiesAreLost`.
- **A dark vessel was given the MMSI of one that had sailed out of the margin.** Found by the scorer's unknown sources. `TestABroadcastThatLeavesTheMarginDisputesNothing`.
- **One identity with positions in two regions was accepted in both.** `TestOneIdentityIsNeverAcceptedInTwoRegions`, and the checker's moved repeats.
- **A copy was lost for good if its gateway died and its site did not send again.** `TestACopyThatNoGatewaySentReachesTheNeighbour`.
- **Both sides of a seam showed a coasting track,** since each had kept different old labels. Found by the scorer's count of repeated ids.
- **Accepted but nearly singular covariances gave pictures that were not positive definite.** Found by `FuzzHostileReports`.
- **The search for weights could circle for ever** between two crossing ellipses, and end at 1.65 times the least area or more. Found by
  comparing it with brute force.
- **Corrected clocks drifted together to −7 s** on a coast of three sites. Found by the `foreign-few` scenario.
- **A receiver that passes on each message lost its slow transponders** between messages. Found with the Danish recording; `testdata/messages.txt`.

## A reused label kept a vessel alive
On `coast`, seed 3005, a region showed a vessel that had left its margin 20 s before, beside the neighbour's true track. A site had reused one of the vessel's labels for
clutter 14 km away, and dropped it again. A label that had lapsed was never reassigned, so it stayed among the vessel's sources, as the newest, and placed it. Strays are now
reassigned even once they have lapsed (`TestAReusedLabelDoesNotOutliveItsVessel`).

## The export gave the wrong time
After a power cut on all nodes at full load, 27 finals of one region did not recompute from its export, though the replicas agreed. The finals were right. A handover had been stamped
35 ms before a final was cut, and reached the log when its clock stood 82 ms after, so it did not count. But `logged_ms` gave the stamp, by which it should have. In the same two minutes, 4 of 330 `late` records
read as logged within their 10 s. An export now gives the log's clock. The archive's tests had records that overtook each other all along, and expected the wrong time of them.

## Half a refusal read as good news
Three times under overload, the checker found "acknowledged" reports missing. The logs had lost nothing. A 503 had broken off, our client ignored the error, and Protocol Buffers cut at the end of
an entry still decode; so the reports that were no longer listed looked saved. The client still sent the scan again, and only its hooks were misled (`TestARefusalThatIsCutShortIsNoAnswer`).

## The console lost a time that was being typed
A browser test failed once: it typed a time, and the replay stayed 22 s earlier. A replay opens a minute back, and moves to the oldest kept second when the cluster says which that is. The field was
made anew whenever the replay's time changed, so it lost the focus, and the keys went nowhere. Our first test typed the whole time before that move, and passed: Chromium sends `change` as it removes a field.
Reading found a second way: a time entered before the cluster had answered was held to the minute. The field now keeps its own text while it is being edited, and only a known limit holds a time back.
Both are browser tests ("a time is not lost...") that hold the answer back, and both failed before.

## A console skipped a second that it could have had
A stream may fall 3 s behind before it skips, but an announcement named only the last second's versions. So after a silence of between one and three seconds, because a replica was catching up or a node was deaf, the feed
had a hole, and streams stepped over it. Announcements now repeat revision 0 for the whole 3 s, which is 36 bytes more. A reader that resumed on a node that had only just begun to listen was also sent straight to the newest.
`TestAStreamSkipsNoSecondOfAShortSilence` and `TestAStreamResumesWithoutAGapOnANodeThatHasJustStarted` each skipped one second before. We found these by reading, in search of the two skips that `coastpic faults --splits`
had shown. They fit, and we found nothing particular to a split; but those runs were not kept, so it is not proved that they were the cause.

## A region went by courses that its neighbour never got
After outages at full load, finals showed some ids on both sides of a seam, and left as many out. A silence of ten seconds also gave every vessel a new id. [seams.md](superseded/seams.md#courses-through-an-outage) has the
measurements; `TestARegionDoesNotGoByACourseThatItsNeighbourLacks`, `TestACourseOutlastsTheLossOfHandoversAndCopies` and `TestAnIDOutlastsASilenceButNotAReusedLabel` hold it.

## `status` missed a node that had been drained and stopped
For 1.5 s after such a node stopped, its last beat still listed it, and `coastpic status` failed because it did not answer. We came to this when `TestEveryNodeIsReplacedWhileSitesReport` failed once, at most 1.2 s after it had killed two drained nodes.
We did not keep its message, and some forty more runs passed. But in those that we timed, it asked for the status 1.0 s or more after the kill, and mostly just about 1.5 s. A node without a vote is now listed only if it answers.
`TestADrainedNodeIsNotMissedOnceItStops` asks at once, and failed before.

## One picture took all of a node's turns
Every node asks the leader for the same picture at once. Each question took one of its few turns to draw, and then only waited for the first, so the node's other regions waited too. And once a cut
had been let go, each question decoded the whole picture again, though its compact form was ready. A profile of ten coasts showed the second, and reading showed the first. Neither gave a wrong answer.
Questions about one cut now [wait for each other](superseded/hot-regions.md) before they take a turn.

## The load counted seconds as missed that no console lacked
A load that began while a split was listening saw both the parent's old bounds and the new region's, and waited for two regions where its view came to need one. That showed only once a console had
reconnected, as 68 missed seconds. The fault was in the measure, and it now counts the parent alone. A repeat still counted 2, which fits its other rule: a region is awaited for 2 s after its last picture, though a console that reconnects after a split may no longer be sent it.

## An honest ship's MMSI went to another vessel
After an outage of 30 s, radars came back before the receivers. Old broadcasts then had no radar's support, and moved like anything, so they were taken for lies and pinned on dark tracks 2 km away, with no flag.
A broadcast must now keep station with its shadow in new reports, and whatever is pinned is flagged `disputed` (`TestAnOldBroadcastIsNotPinnedOnAnotherVessel`). The checker's row of reports in two regions found it.

## Two mendings of the seams that were wrong
Receipts for courses left the regions at odds for longer than before when a receipt was lost, and the cure for that doubled vessels at corners with no fault at all. Each was on main for less than an hour ([seams.md](superseded/seams.md#the-receipt-that-never-comes)).

## A busy node's memory had no bound, and it raised false alarms
History's queues pinned every cut while their writers waited for a core. A node also told its administrator to restore a backup when its peers had only been slow to answer, and took slow answers for being cut off.
[short-of-cores.md](superseded/short-of-cores.md) has the measurements. `TestAStarvedWriterHoldsNeitherCutsNorRecordsAndLosesNothing` and `TestAStretchIsNotLostWhileAPeerIsSilent` hold the first two; the third has no test of its own.

## A node without logs never saved the splits
It has no data directory, so it warned every ten seconds, and after a restart knew only the first layout until a replica told it. We saw the warning in a test's log. It now makes the directory.

## One label took a name from its vessel
Just after an outage, a coasting vessel's only fresh label was a passer-by's, and a handover named the vessel by that alone. Ten seconds later the neighbour moved the name to the passer-by, and showed the
vessel a second time under the other's id, for 6 s (`coastpic faults --outages`, seed 77). One label no longer moves a name that is in use. Replaying that run's history with the fix shows the vessel once.

## A young track lost its name on one side of a seam
A track was 4 s old when an outage began, and had been handed over with a course. Its own region kept no name for so young a track, and founded it anew, while the neighbour showed it by the old name and course:
one vessel twice, for 2 s (`coastpic faults --outages --splits`, seed 82). A track with a course now keeps its name (`TestAYoungTrackWithACourseKeepsItsIDThroughASilence`).

## Two regions swapped their names for a vessel
Its id changed just before it crossed a seam, after an outage of 35 s. Each region then took the other's name from a handover 10 s old, and went by that name's course: the vessel was in no final for 4 s, and in two for 12
(`coastpic faults --outages`, seed 85). Finals are now [settled](superseded/settlement.md), and [courses](superseded/courses.md) go by labels.

## Neighbouring finals showed one vessel, or listed one report, twice
It happened after outages, and now and then with no fault. Finals are now settled with the neighbours' ([settlement.md](superseded/settlement.md), which also lists the faults of its first versions).

## An honest vessel was hidden for minutes, with no fault
A broadcast that no radar saw was pinned on a dark vessel 1 to 2 km away that had gone the same way for 6 s, and it was never looked at again. It then had no track, and the other vessel had its MMSI.
We took these for gaps after outages, until the same runs without outages had them too ([audit.md](audit.md#honest-broadcasts-that-were-taken-for-false), `testdata/false-broadcasts.txt`).

## Two whole disks could not elect a leader
A node was cut off while a split made a new log. Then a second node lost its disk. JetStream ignores the vote of an empty log unless every member votes, and the emptied node waited at the gate for a write in that very log,
so the region never came back (`coastpic faults --splits`, seed 103). A move whose target had got nothing could do the same, with no disk lost.
A sound node now vouches for a log that has not reached it (`TestAMoveWhoseTargetGotNothingOutlivesAnotherReplica`).

## The gate passed over a new log, and an empty leader was elected
**Two mendings of the last bug lost acknowledged records** (`170c0ea`, and `37163bd` until `73092c8`). In both, an emptied node could pass the gate with no barrier in a log that a split had just made.
The metadata's leader now names the logs ([empty-logs.md](superseded/empty-logs.md), `TestALogThatAReplicaHasMissedIsNotFoundedAndHoldsNobodyAtTheGate`).

## A node that missed a move was elected by one that had dropped the log
It lost the 40 newest records. It needs a log to move away from a node and back, while a third is cut off; `bdf6456` made it likelier
([empty-logs.md](superseded/empty-logs.md#a-member-that-missed-a-move), `TestAReplicaThatIsMovedBackElectsNobodyWhoMissedItsAbsence`).

## A node that missed a move made a majority with one that had lost its disk
While the emptied node copied the log, both believed in the old members. It now fences such a node at the gate (`TestALostDiskMakesNoMajorityWithANodeThatMissedAMove`).

## `admit` lost records that a present node held
The admitted empty disk voted for a replica that lagged. An override is now the last resort ([empty-logs.md](superseded/empty-logs.md#admit-could-beat-a-sound-node)).

## Revision 1 had 0.6 s, and came last
A report that just missed revision 0 waited 1.4 s for revision 1 to be cut, which then queued behind a final and up to eight other revisions. So revisions took over 2 s with no fault near.
A revision could also hold up the next revision 0 on its stream for 2 s, and one of history could keep the node's only turn for revisions while it waited for a core ([revisions.md](superseded/revisions.md)).

## Two regions each left a vessel to the other, for up to 90 s
They named it differently after an outage, so went by different courses, and neither handed it over. The outage model found it once it struck only some regions, and counted gaps.
It also found that two courses for one vessel took turns for ever. Reading the code showed that a split began with no courses ([courses.md](superseded/courses.md)).
`TestACourseHoldsWhateverTheOtherRegionCallsTheVessel`, `TestTwoCoursesForOneVesselBecomeOne`, `TestCoursesAreLaidDownAheadOfASplit`.

## One export could lose its turn for ever
A request waited 3 s for one of two turns, and its next attempt joined the back of the queue. With 16 readers on a slow machine, one got nothing from that node in 90 s (the full coast, seed 9722). We found the cause by reading, and did not reproduce it.
An export now keeps its place for 20 s while the node keeps up (`TestAnExportKeepsItsPlaceBehindLongOnes`).

## A broadcast was hidden behind a vessel that another region showed
One region took it for the disguise of a dark vessel 1.9 km off, in its neighbour's waters. The neighbour did not, so nobody listed it, for 8 s (the full coast, seed 9712; it needs no fault).
It is now hidden only by a region that shows the sender too (`TestABroadcastIsNotHiddenBehindAVesselThatAnotherRegionShows`).

## A restore refused an amended final, or served it as proposed
A final is cut in one stretch, and its settlement may be logged in the next, which a backup lacks. We had documented that such a final is refused, but never tried it. A test showed that it is, and worse:
history looked for a digest in the stretch in which the cut was *due*. After an outage it is made in a later one, so the final was served unchecked, with the vessel that had been withdrawn.
A digest now carries a settlement that its stretch lacks, and is looked for where the cut was made (`TestARestoreKeepsFinalsThatWereSettledAfterItsEnd`).

## A reused label brought a course from another seam
Only one of the two regions had that course, so with no fault both showed a vessel in revision 0, for 9 s. A course now decides only where all that may show the vessel were told of it
([courses.md](superseded/courses.md#a-course-from-another-seam), `TestAReusedLabelDoesNotBringACourseThatTheNeighbourLacks`).

## A node with another coast file served as if it were in force
A new cluster's first ticks can fall in one stretch, and the record that names its rules in the next. A node that restarted before a second stretch had closed resumed from the first, and took its own rules for the log's.
`TestAChangedCoastTakesEffectOnceMostNodesHaveIt` met it once in 37 runs of the whole suite. Such a history is now replayed from the start (`TestAStretchThatClosedBeforeTheLogNamedItsRulesIsNotResumedFrom`).

## A rebooted node and an emptied one waited for each other
One passed the gate with an empty disk, and another lost power before the first had any entry. The second was now the most suspect, and waited for a barrier that needed the first's vote (`coastpic faults --nodes 5 --splits`, seed 178).
**It was not mended on JetStream,** where it needed `coastpic admit`; [the new log](raft.md) has no such stall. Our mending (`7fc5381`, which also has a test of the stall) could lose acknowledged records, and we took it back ([empty-logs.md](superseded/empty-logs.md#the-stall-that-is-left)).

## In a quiet cluster, a rival got `retry` for ever
Just after a start, two rivals for one identity can each be sent to the other's region, so that neither is logged. They should be called late after 10 s. But a voter forgot a claim only when a newer one came.
`TestOneIdentityIsNeverAcceptedInTwoRegions` hung once in 37 runs of the whole suite, and not in 400 more alone. So we know this cause from reading, and from a test of the voter
(`TestARivalThatIsTooLateForAnyLogIsJudgedAtHome`).
