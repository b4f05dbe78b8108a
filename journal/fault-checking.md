# Checking the promises under faults

The checker and the faults were written from the contract and the public interface, apart from the service. [docs/promises.md](../docs/promises.md)
says what is checked and how to run it. This is what was run, what it found, and where the checker itself was wrong.

## Choices

**Hashes in memory, not a recording.** Nine minutes of the full coast are 67 million reports. A report is kept as 32 bytes: hashes of its
label and values, and when it was sent and answered. A picture is kept as its digest and 16 bytes for each source. The run below peaked at 13.5 GiB and 2 cores,
and reading the exports back and recomputing the finals took about three minutes. The price is that a record cannot be checked again later.

**Recomputing from a region's own records.** We first meant to feed the exported reports to `coastpic fuse`. That is exact only if no copy to a
neighbour and no handover was ever too late, and any loss of the majority breaks that: the short set's first run lost 147 copies, and run B lost 389,258. So the export
got `margins=true`, and each region is recomputed from what it accepted, in order of the records' own times. The seams are checked apart: a report acknowledged
in time must have its copies, and a copy must be of a report that counts at home.

**Proxies, not namespaces,** so that partitions work in `make test` without root. There is one for each port, which finds its caller in `/proc`, because
NATS passes addresses on and would get round a proxy for each pair. They delay and hold bytes; real packet loss was tried only on separate machines.

**A real ext4 for each node.** Its shutdown request drops what was not synced, as a power cut does. That found the first bug below, which depends on how a file system leaves a torn page.

## On one machine

Scenario `faults`: 12 sites and 100 vessels in five regions. The machine was shared, at a load average of 30 to 370 on 32 cores, so its delays say nothing.

| commit | seeds | faults | what broke |
| --- | --- | --- | --- |
| just before `fc66cd7` | 1 to 8 | about 100 | seed 5 never came back from a power cut on all nodes. In seed 4 a node vanished without a word in its log; see the doubts |
| `b58fd37` | 1 to 6 | 199 | seeds 2 and 5 never came back, in the same way. Seeds 3 and 6 failed by faults of the checker |
| `0ea5114` | 1 to 6 | 242 | nothing: 1.9 million acknowledged reports, 8,862 finals |
| `77869b8`, with the change of run C | 11 to 16 | 300 | in seed 12 a node never came back from a full disk |
| `75164eb`, with the same change | 11 to 16 | 300 | nothing: 2.1 million acknowledged reports, 10,330 finals |

The two bugs are in [bugs-found.md](bugs-found.md). The checker was wrong twice, and both fixes are in `0ea5114`:

- **Two nodes exported different bytes** for the last half minute. That range reached past the end of the load, and the cluster was still logging handovers
  in it between the two requests. The range now ends with the load, and is read once it is closed. Every byte is still compared.
- **Revision 0 had an ANEES of 1.72.** We fetched the very same 29,251 track-seconds from that cluster's history and scored them again: 0.34. The checker had told the scorer that each
  report was saved when it was sent, so after an outage the scorer dropped reports that pictures still rightly used, and matched those tracks by what was left. It is now told the real
  answers, with the same limits. Scoring the history in the old way lost sources of 1,136 tracks, but did not give 1.72 again, so that cause is likely and not proven.

## On separate machines

Three virtual machines of 4 cores for the nodes, and one of 8 for `coastpic check`: the full coast, 122,000 reports a second, 400 consoles. Their traffic
goes through tunnels that use the same cores. Without a fault the slowest console had each second in 0.3 to 0.9 s.

| run | commit | faults | acknowledged reports | finals recomputed | safety |
| --- | --- | --- | --- | --- | --- |
| A | `fc66cd7` | 21, one machine at a time, 22 s apart | 60.8 million | 8,017 | all kept |
| B | `0ea5114` | 29, overlapping: power lost on all three times, all killed, a three-way partition, an empty disk beside a lagging node; one more console reading every revision | 44.7 million | 6,545 | all kept |

In run A our own script started a killed node before its port was free, and did not notice. So the node with a damaged file stayed down, and the next fault emptied
a second disk. The cluster stopped, as it should. `coastpic admit` on one of the two elected no leader, which was a bug (since fixed); on both it did, and nothing was lost.

### What one machine's failure costs

The limits are 2 s for a picture, 12 s for a final, and no report refused that its site sent within 8 s. No second was skipped. These are from run A:

| fault | times | worst picture | worst final | sent within 8 s, not accepted |
| --- | --- | --- | --- | --- |
| kill | 2 | 1.79 s | 10.9 s | 0 |
| orderly restart | 1 | 0.84 s | 11.4 s | 0 |
| power loss | 3 | **2.35 s** | **12.3 s** | **901** |
| freeze | 2 | **2.27 s** | 11.0 s | **3,099** |
| cut off from everybody | 2 | **2.02 s** | 11.0 s | **455** |
| cut off from its peers | 2 | 1.09 s | 11.3 s | **18,754**, all after the link came back |
| unheard by its peers | 1 | 1.03 s | 10.9 s | 0 |
| deaf to its peers | 1 | 1.46 s | **12.2 s** | **8,457** |
| 50 ms of delay and 2% loss | 1 | 1.02 s | 10.9 s | 0 |
| slow disk, 100 operations a second | 1 | 1.92 s | **12.6 s** | **3,631** |
| full disk | 1 | 1.11 s | 11.2 s | 0 |
| clock 30 s ahead, or behind | 2 | 0.80 s | 10.9 s | 0 |

**So the deadlines are not met.** A client leaves a silent node after 1.5 s, and an election takes up to a second more. Why reports were refused after a partition had healed we do not know:
the guess is that the gateways' windows had narrowed, and let fresh scans go before those that were nearly late. An empty or damaged disk has no valid figure yet.

### A run that failed, and says nothing of safety

Run C repeated the kinds that had missed, on a fresh set of machines, with a change aimed at that guess: a node that is cut off refuses at once, a window widens faster, and every third place in it goes to the scan nearest to
being late. It went far worse. From the third fault on, one node never caught up (its catch-ups stalled, and single reads of its sockets took seconds), so each later fault took the majority; the last two then spoiled two disks at once, and the cluster
stopped. The checker ran out of 32 GiB and gave no findings. We cannot tell whether the cause was a slow machine, that change, or other changes since run B, so **the change was not kept**. The checker had been queueing every `retry` answer, reasons and all, for the scorer. It no longer does; that has not been tried at full load.

In that run the lagging node once condemned its own logs, for `record N cannot be read: deleted message`, while JetStream was resetting its stream. That looks like a false alarm. It loses nothing, but uses up the one disk that may be lost.

### What the loss of the majority costs

Run B was safe but slow. After all three nodes were down for 3 to 5 s, they were voting again 2 s after they started, yet the last console waited 17 to 39 s for a picture (the longer waits had
further faults in them), and reports were refused for half a minute. Each node was recovering 16 regions while it answered `retry` to some 400,000 reports a second.
A site sends a whole scan again if any part of it says `retry`, so about half of what was logged then was duplicates. No deadline covers this, and we have not cured it.

## Doubts

- **One id in two regions.** The contract says that a second shows each vessel once. Revision 0 showed an id twice 82 times in run A and the final 3 times, of 12 million track-seconds in both; in run B, 616 and 302 times. Copies that
  came too late for a neighbour are the likely cause. The checker reports the count and does not fail on it.
- **The node that vanished** did so within seconds of the end of the shell that had started the run, with no panic. We think that something outside killed it. A node's log now says so when a signal ends it, and it has not happened since.
- A turning vessel that nobody has heard of for 13 s is overconfident (NEES 22 in 4-D, seen once, in an outage). Such seconds are too few to move the mean.
- Twelve clusters that were meant to meet the full-disk deadlock again all missed the 90 s after their first fault, together, while other work had stalled the machine's disk. Two nodes started themselves again in that
  stall, so a very slow disk can set that alarm off too. The restart has been seen to work, but not yet on the deadlock itself.
- Only clusters of three were struck, and only with honest sites.

## The second check

This was done after the last planned change to the cluster, apart from both the service and the checker. Its bugs are in [bugs-found.md](bugs-found.md).

### On one machine

| commit | seeds | faults | splits | what broke |
| --- | --- | --- | --- | --- |
| `e67ab8d` | 1 to 6 | 242 | | seed 1: a revision 0 was cut early, in a flapping partition |
| `2af0a5b`, with the fix | 1 to 6 | 242 | | nothing |
| **`0e12c35`** | 1 to 6 | 242 | | nothing: 1.65 million acknowledged reports, 7,640 finals |
| just before `1548034`, and `7c1e452` | 21 to 24, twice | 162 | 20 | seed 24, both times: a revision 0 was cut early while **two** clocks were 0.4 s ahead |
| `e67ab8d` | 25 to 27 | 90 | 11 | nothing |

The early cut of seed 1 depends on timing, and earlier runs had passed without the fix, so two clean runs are weak evidence for it. **Seed 24 is not fixed.** Two wrong clocks of three are
outside the promise, but the checker cannot know that, and we left it strict. Slewing the clock would pass a fault of 3 s, and keep no more of a promise.

Splits are asked for in every region at once, up to 1.5 s before each fault. The checker works the seams out from `/v1/regions`, and holds each accepted report to its home. No report was lost or counted twice,
no version went back or had two contents, and every final recomputed. So unasked splits stay on. No split was struck at the full coast's load.

### On separate machines

Four clusters of three virtual machines ran side by side, each with its own checker, under the faults of runs A and B. All but one had 4 cores a node.

**All three clusters of 4 cores collapsed at `2af0a5b`,** two of them under single faults. They accepted about 2% of the reports, with their cores full, until we stopped them 1.5 to 3 minutes later, so those runs
have no findings. `fc66cd7`, which had come through run A, collapsed too on the same machines: the weakness is old, and run A was lucky. We then changed the client, and began those three afresh, partway through the faults.
They ran `f9c17ad` as it was before a rebase. `internal/cluster` differs by one comment between `2af0a5b` and `0e12c35`.

| run | cores | commit | faults | acknowledged reports | finals recomputed | safety |
| --- | --- | --- | --- | --- | --- | --- |
| D | 8 | `2af0a5b` | 21, one machine at a time | 66.8 million | 9,027 | all kept |
| E | 4 | `f9c17ad` | the last 8 of those | 28.0 million | 3,825 | all kept |
| F | 4 | `f9c17ad` | those 8, and 8 more | 44.4 million | 6,847 | all kept |
| G | 4 | `f9c17ad` | 29, overlapping, as in run B: power lost on all three times, all killed, a three-way partition | 33.6 million | 5,233 | all kept |

Worst picture, and in brackets the reports that were sent within 8 s and not accepted:

| fault | D, 8 cores | E, 4 cores | F, 4 cores |
| --- | --- | --- | --- |
| kill | 0.85 s | | **7.3 s (524,962)** † |
| orderly restart | 0.50 s | | **9.8 s (239,368)** † |
| power loss | 1.74 s | 1.93 s | 1.67 s **(61,243)** |
| freeze | 0.95 s | | **11.0 s (519,190)** † |
| cut off from everybody | 1.69 s | **2.23 s** | **12.2 s (526,516)** † |
| cut off from its peers | 0.93 s | **2.26 s** | 0.98 s |
| unheard by its peers | 1.24 s | | **8.8 s (493,279)** † |
| deaf to its peers | 0.98 s | **2.09 s** | 1.79 s |
| 50 ms of delay and 2% loss | 0.68 s | | **5.8 s (478,350)** † |
| slow disk, 100 operations a second | **6.49 s (8,433)** | | **13.2 s (599,560)** † |
| full disk | 0.87 s | 1.62 s | 1.09 s |
| damaged file | 0.78 s | 1.21 s | 1.41 s |
| empty disk | 0.60 s | 1.93 s | **16.6 s (481,893)** |
| clock 30 s behind | 0.49 s | 0.80 s | 0.63 s |
| clock 30 s ahead | 0.51 s | | **3.1 s (217,078)** † |

† After the empty disk, F stayed overloaded for the last four minutes, as these faults kept coming. So they struck a cluster that had not recovered.

Finals missed their 12 s in run D: 12.3 s after a freeze, a power loss and a partition from peers, and 13.0 s with the slow disk. **So the deadlines are still not met.**
**Four cores a node are too few to lose one.** With the client's change an overloaded cluster accepts about half of the reports and not 2%, and E came through. But F did not recover while the load lasted.
We do not know why the slow disk cost D so much more than it cost run A. Run G, whose faults came too close together for it to recover between them, left a console 106 s without a picture, and refused 15 million reports.

One id was still shown twice in a second: 13 and 9 times in revision 0 of D and E, and never in their finals; 277 and 263 times in F and G, and 98 and 204 times in their finals.

### Tests that had been replaced

| change | finding |
| --- | --- |
| `tempt` waits for its node | stricter. On stock JetStream three of the four tests lost records; the flipped bit failed by never becoming ready |
| the test of another history stopped naming the hashes | looser, and right: either finder will do. `TestAReplicaIsOutvotedOnItsHashesAlone` restores the demand, and fails if the comparison is switched off |
| fewer of the log's tests at once | no commit ever had more. The 90 s and the workloads are unchanged |
| the slow reader's smaller pictures | stricter: it allows 50 of 100, not 59 of 60. It gets 10, and 100 without the short queues |
| exports compared once closed; the scorer told real answers; no damage to files set aside | sound, by reading. The floor is not checked for a track whose source the scorer has dropped: that was 64 tracks in runs F and G, and at most one in any other |
| waiting for a pause to take hold; shared reads of the socket list; posts cut off by a test's end; the console's wider view | set-up only, by reading |

The second check changed two of these itself, and nobody else has reviewed that: the test of another history now demands that the gate catch the node, and the checker follows splits.

## A review of the last changes to the tests

Somebody who had written none of them read the last changes to the fault tests, and found three that were less strict.

- The test of a catch-up over a slow link had become a benchmark with no limit. The test is back as it was, beside the benchmark.
- The test of another history, having failed once, had gained a wait for the admitted node. So the fix covers only a node that returns after that. The test
  with its first timing is back, and `make faults` repeats it. It then passed ten runs of ten, but nothing fenced an early return. That has since been closed ([old-disks.md](old-disks.md)).
- With splits, the checker does not notice a split region's stream falling silent for good, nor a repeat among a new region's early copies. `--splits` would pass
  if no split happened, and its timing is not seeded. These stand as they are.

## The third check

### The two restored tests

Somebody who had not written it read `76388d2` against the commits that had loosened those tests.

| test | finding |
| --- | --- |
| a catch-up over a slow link | **As strict as before.** Its body is that of `99ad26e`, line for line: the same workload, link speed and limit of twice. It runs in `make test` |
| another history, however early it returns | **The same steps and demands, but run less often.** Its body is that of `1548034`, without the wait. But it was in `make test`, and it came back skipped there, to be run ten times by `make faults` |

Ten passes say little of a race that was seen once. The commit also moved the case into the list of what the log does not cover, which is honest, but is no fix.

`171e5f7` replaced the gateway's windows with a queue, and their three tests with six. They are as strict. The slow log has the same rate and delay, 60,000 reports for 50,000,
and now goes through HTTP; it lifts the limits for one site, which the old one went round. The test of order still puts a site that has a scan inside behind the others.
Nothing narrows any more, so that test has become two: a full queue refuses, and nothing is refused once an outage is over.

### What the checker did not see

We listed afresh what the contract and the documents promise, and held the list against the checker. Each change has a planted break.

| promise | what got through | now |
| --- | --- | --- |
| A console gets every second of its view | silence of a region after its split; and of any region, or a whole stream, that had never been sent | the checker knows each console's view, and what it is owed |
| A report counts once | a repeat among a new region's early copies; two copies in one neighbour while another had none | each region's export is searched for repeats by itself |
| A late report shows within 2 s | any delay under faults; a revision from 1 to 9 that passed a report over | a deadline of its own, and the rule of revision 0 holds for every revision |
| A second shows each vessel once | one id in two regions' finals was only counted | a row of safety. In revision 0 it is still only counted |
| `invalid` has a cause | a sound report called invalid was not even counted as turned away | it breaks the row of verdicts, as do counts that do not add up |
| A repeat with other values is a `conflict` | only small changes were tried, which stay in one region | one in fifty of a repeated scan moves to any region |
| One bad report spoils no other | none was ever sent | one in fifty of a repeated scan is invalid |
| Sources are no newer than their picture; revisions rise | the first was only noted, the second not looked at | both break a row |
| Splits were struck | `--splits` passed with none, and drew its timing unseeded | it fails, and is seeded |

### What the stricter checker found

These ran on six cores of a shared machine, so their delays say little.

| commit | seeds | faults | splits | safety |
| --- | --- | --- | --- | --- |
| `0818e9a` | 31 to 34 | 89 | 9 | all kept |
| `8dfbdc7`, with repeats moved | 1 | 4 or more | | **three reports were accepted in two regions,** as was expected: the contract's `conflict` reached only one region |
| `1b628b2`, with repeats moved, after the fix | 1 to 6 | 242 | | all kept: 1.9 million acknowledged reports, 9,402 finals |
| `2fd60f6` | 31 to 34 | 89 | 9 | all kept |
| just before `c17810d` | 31 to 34 | the same seeds again | | all kept |
| the same | 1 to 4 | none | 12 | all kept, and every deadline met |

A late report takes 1.4 to 1.5 s to reach a console at worst without any fault, so a failover has half a second to spare. A node that was deaf to its peers took it to 2.3 to 2.8 s
in each of the three runs with splits, and a freeze or a partition sometimes just past 2 s. After a longer outage a console skips to the newest second, and is never sent the revisions or finals in between.
Twice a console skipped one second close to a split while faults were striking. We did not find why, and 12 splits without faults skipped none.
