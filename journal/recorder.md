# A majority computes, and the rest record

**Problem.** Every replica ran every step, and the steps, their pictures and their garbage are four fifths of a node. Two replicas are enough to outlast one failure without a late picture, and to notice a wrong one.
A replica that was behind also had three ways to skip steps: it rested, it leapt, or it restarted.

## What we built

- **A majority computes,** and not "two". Any majority that can log then has a member with every picture, at three replicas, at five, and beside witnesses.
- **A recorder** applies the log to a sector that has dropped its steps (`sector/verdicts_only.go`). It judges scans and acts, and reads mail only for what it says of guests. It copies whole stretches. Its node fetches pictures as a gateway does.
- **No record names the roles.** Every node works them out from the placements: each sector in turn relieves its busiest nodes. A replica says that it yields 3 s before it does, so nodes that differ about the placements never all stop.
- **The way back is a restart's.** So is that of a replica which stays 15 s behind another. Resting, leaping and the switches in every chain of links are deleted.
- **A division or a change of rules recalls the recorder.** The time of a division depends on the mail's watermarks, and to follow those would have kept half of the sector.

## When two differ

Nothing says which is right, so both withdraw, and the recorder computes the disputed step. Replicas keep five minutes of digests, and tell theirs of any step that another disputes: a wrong picture that leaves no trace in the next must still be outvoted.

| option | why not |
| --- | --- |
| both serve until the recorder is current, as in the prototype | a wrong picture is served for 20 s |
| both stay silent until a third decides, however long | with the third dead, one bad machine hides every vessel for good. After 10 s without an arbiter both serve, as they did before |
| record again 30 s after the odd one is back | a flaky machine would cost a gap each minute. All compute for an hour |

**What we got wrong.** The recorder first began at the newest snapshot from before the disputed step. A test whose glitch showed only after 4 s put it in that snapshot, the recorder sided with the faulty replica, and the sound one stood down.
The arbiter now takes no bookmark and goes one stretch further back, and the two close no stretch meanwhile. **An error that lies unseen for over 15 s can still win the vote,** which three replicas that compute would never allow. `always_computes` buys that back.

That had a hole, which its test met once in forty runs. A recorder that lost touch just before the two differed began to compute with the newest snapshot, as after any failure, and later voted with the error in it.
Each replica now tells when its first step was due. If that is under 15 s before a disputed step, its vote is not counted, and it begins again, further back.
That was not whole either. Replicas now [compare their snapshots](snapshot-digests.md), which also finds the errors that lie unseen for longer.

A request that was passed on to a replica just as it began to record got a 503. One that yields is now asked last.

## The end of a cold start

One replica always works off a cold start or an outage before the other. A recorder with room was then recalled within a second, though the slower one was nearer to the present than a recovery begins.
It repeated the dearest steps, and handed history's encoding back to the two. In the simulation, after 30 s at a load of 1.4, it computed for 47 s.

It now waits while one replica keeps up and the other's pictures are within 8 s of the present, for 45 s at most. In the same simulation it is not recalled, in 20 runs. One that loses ground, stops or differs still recalls it.
The price: if the replica that keeps up dies in that time, pictures are up to 8 s late until the other has caught up. The gain was not measured on real nodes.

## The figures

`fifty` (24,700 reports a second, 400 consoles) on three real nodes, on a machine that other work kept at two to three times its cores. One run, seed 6201.

| over 29 s | cores | peak MiB |
| --- | --- | --- |
| the two that compute | 0.56; 0.61 | 922; 929 |
| the recorder | 0.21 | 193 |

Then one that computes was killed during a live step for 25 s, and later the leader was frozen for 20 s. No picture of 74,000 was missed, and the worst took 1.26 s. The worst final took 11.5 s.
The recorder was current 5 s after the kill, and 8 s after the freeze.
300 simulated runs of 20 faults (seeds 622000 on) broke no promise. Nor did 14 in which one node's steps took 20 ms a vessel, though three of those first stopped the simulated clock at a plain mutex in `watch`.
At 60 ms a vessel that node never became ready, in six runs, and nothing else broke.

The full coast could not be measured: on that machine no replica kept up with it. For the same reason `make outages` was not run at first. [It was later](rest.md#after-an-outage).

## The collector

Go begins a collection when the heap has grown, which is in a step. A node now collects in the last lull before its room is used, and leaves it to Go while it is behind or its heap is under 256 MiB.
The prototype, which was among the three changes that [made outages worse](speed-same-bytes.md#not-taken-fewer-bookmarks-and-collecting-between-steps), forced collections on a node that was behind too, and gave small heaps extra room. This does neither, and the floods' memory tests pass.

`fifty`, 80 s, two programs on the two computing nodes of one run. The nodes' other work differs, so the second run swaps them.

| run | node | collections | beside a live step | median ms | peak MiB |
| --- | --- | --- | --- | --- | --- |
| 1 | n1: in lulls | 29 | 2 | 51 | 860 |
| 1 | n2: left to Go | 27 | 11 | 72 | 754 |
| 2 | n1: left to Go | 25 | 6 | 72 | 854 |
| 2 | n2: in lulls, with room by what stays alive | 44 | 9 | 54 | 601 |

In run 2, n2 kept 257 MiB alive, so half its collections were left to Go. The budget is still 1,700 MiB: it should follow what the full coast keeps alive, which we could not measure.

**Bookmarks** are saved only while a replica is down or behind. Their gain (0.086 of a core) is from the prototype, and was not measured again.
