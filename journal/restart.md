# A restart recalls its ledger

*The figures here are of [the first version](README.md#the-first-version), and some details have changed since. The decision still stands.*

## The problem

After all three nodes were killed under the full coast, the last picture came back 20 s after they started ([overload.md](overload.md)). A region's pictures need its
checkpoint and 16 s of records. But it must also call a repeat `duplicate` or `conflict` for two minutes, and the **ledger** that knows those, a key and a 32-bit fingerprint for each
accepted report, was rebuilt by replaying some 140 s. For the strait, most of that went on decoding Parquet. Every returning node paid it too, on cores that the cluster was short of.

## The options

We built only the last. The figures of the others are arithmetic, for the full coast.

| option | steady cost | why not |
| --- | --- | --- |
| Read only the ledger's columns | none | A fingerprint is of every field, so those are nearly all the columns. |
| Replay on more cores, or in the background while pictures are served | none | It spends the same processor time, at the worst moment. A verdict on an old scan would still have to wait. |
| The ledger in every checkpoint | 74 MB every 10 s | Each report is written twelve times and kept for 30 days, which more than doubles the history. |
| One file with the whole ledger, replaced every 30 s | 2.5 MB/s | Each report is written four times, and the writer needs the live ledger as it stood 0.7 s before. |
| Each stretch's additions, in its seal | 0.6 MB/s | The least code. But fingerprints do not compress, so history grows by a tenth for the sake of its last two minutes. |
| **Each stretch's additions, in a file that is deleted after three minutes** | 0.6 MB/s, and about 130 MB of disk | Kept. |

The writer already has each record and its verdicts, so it can write the additions without touching the region. The seal holds the file's checksum. A node that was away, or whose copy is
damaged, takes a peer's. If nobody has one, as after a restore, the long replay is still there, and `coastpic verify` always uses it.

A restart replays just enough for its pictures, as the fetch of an old picture does, and then replaces the ledger that this left with the files' lines.

**One case is left to the long replay on purpose.** When the rules change, the region judges the two minutes before the change anew, perhaps with other seams. Its ledger is then not the one that the
kept verdicts give, and a replica that recalled those could differ from one that had stayed up. So a stretch with such a record, or after a loss, names no ledger.

## What it gained

`make bench-history`: the strait of 3,000 vessels as one region, on two cores of a shared machine, until the region is ready for the log. Each is the mean of three.

| | time |
| --- | --- |
| the long replay | 2.13 s |
| **recalled** | **0.40 s** |

The files hold 5.1 bytes a report. Writing them took 0.59 of the writer's 10.6 s in that benchmark, about 0.1 µs a report, or a hundredth of a core for the full coast.

Live, we ran three nodes and their load on those same two cores, with a strait of 1,500 vessels: about an eighth of the coast, on a sixth of its cores. After two minutes, all three were killed, and started 2 s later.
Each row is one run.

| killed, into a stretch | until the last node is ready, before | after | the nodes' processor time until then, before | after |
| --- | --- | --- | --- | --- |
| 5 s | 6.4 s | **2.8 s** | 10.3 s | 3.5 s |
| 25 s | 7.2 s | **4.5 s** | 12.1 s | 6.9 s |

That run never showed the full coast's 20 s, so it does not say what is left of those.

## What is left

Of the 4.5 s, 1.4 went on starting the logs and electing leaders, 0.8 on the recovery above, and 2.1 on the open stretch, whose finals must all be computed again. Saving that stretch's checkpoints as they are
made would bring pictures back sooner. It would not save the work, since the seal needs the digest of every final, so we left it. [Bookmarks](catching-up.md) now do it, and carry those digests.

## How we know that the verdicts are the same

`archive/ledger_test.go` restarts a replica after deleting the old Parquet files, so that it cannot fall back. It then sends every scan of the last 140 s again, with one report changed and one added,
and holds each verdict against a region that never stopped. The traffic has late reports, repeats, copies, and scans in two parts.

One run of `coastpic faults --splits` (seed 3, 51 faults, 6 splits) then kept every safety promise. In its first four minutes, which are all that we looked at, replicas recovered 133 times and none needed the long replay.
