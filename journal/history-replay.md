# Old pictures are recomputed, and the log stays short

**Outcome.** History keeps reports and checkpoints, and a whole old picture is computed again from them. Restarts read the same files, so the log need hold only about a minute.

*The figures here are of [the first version](README.md#the-first-version), and some details have changed since. The decision still stands.*

Since [history-tracks](history-tracks.md), the tracks that were shown are kept as well, and a stretch is 15 s with one checkpoint.

## Checkpoints against time

A picture names a source for every report of its second, and a second has up to eleven pictures. Keeping them would
cost more than the reports do. So history keeps reports, and checkpoints to start from. Any second must come back within 2 s.

`make bench-history`: the 3,000-vessel strait as one region, four cores of a machine that other work was using, each of
30 successive finals fetched from cold. At `744db0e`, with `checkpointEveryMs` changed:

| a checkpoint every | seal, bytes a report | median | worst |
| --- | --- | --- | --- |
| 5 s | 18.3 | 0.87 s | 0.99 s |
| **10 s** | **9.2** | 1.04 s | 1.48 s |
| 30 s | 3.1 | 1.67 s | 2.41 s |

With 30.4 bytes of Parquet, 5 s breaks the limit on size, and 30 s the limit on time.

We had assumed that the time would go on fusion. It was 16%. Decoding Parquet was 59%, and admission 13%: a final needs
the reports from 5 s before its checkpoint to 10.5 s after its own time, which is three groups of 10 s. So each group is
now read on two cores (`559c60a`). A console's replay asks for second after second, and a replay that has just answered is
kept for the next request: 47 ms for a final and 72 ms for a revision 0, against a second from cold.

## Who keeps what a restart needs

A restarted replica needs a checkpoint and two minutes of records, to tell `duplicate` from `late`. The first plan left
these in the log and trimmed it at five minutes. At 19 MB/s that is 6 GB, which is also scanned after every kill. Instead
a restart reads them from the Parquet files, with the same code as an old picture, and takes what it lacks from its peers.
A new node, a node that was away, and a plain restart are then one case. Under the full coast the log went up and down
between 570 and 980 MB on disk.

The price is time: 3.7 s of decoding and admission for the strait alone. Keeping the record of accepted reports in
the checkpoint would remove most of that, at some cost in size. We later did it another way: see [restart.md](restart.md).

## The writer never holds up the replica

It could have followed the log itself, but would then decode and admit every report a second time. It takes the
replica's entries through a queue, and drops them when the queue is full or the disk refuses. One rule repairs every
such gap: if the next entry is not the next sequence, resume from the last closed stretch and replay the log. So the path
for a full disk is also the path for overload and for a change of rules.

All regions' groups end on the same tick, 100 ms before a revision 0. That is about a core-second of encoding, in as many
goroutines as there are regions. The writer now runs 0.7 s behind, encodes on a quarter of the cores, and syncs every
2 MB. This rests on arithmetic: the two runs that were to compare it fell in a spell when the machine was overloaded.

## Exports and late reports

An export's range is of `time_ms`, and a late report may be logged days after that. So every stretch might hold one, and 30
days are 86,400 stretches. Each seal carries the range of times in its hour so far, which makes it 720 seals.
A test finds a report that was logged two hours late. Thirty days of files were not tried.

## On real nodes

**The full coast** at `9bc1c2d`, three nodes of four threads, for 330 s. The machine's 32 cores had a load of 36 to 77
from other work, so the times are pessimistic by an unknown amount.

| | |
| --- | --- |
| 20 old pictures of the busiest region (2,572 tracks), newest first, through HTTP as JSON | median 1.4 s, **worst 2.3 s** |
| a killed node, until ready | 17 s |
| a node with an emptied disk, until ready | 18 s |

The worst fetch misses the 2 s. That was before groups were read on two cores, and has not been measured on a quiet machine.
Towards the end the cluster fell into a congestion collapse, in which the same 20 fetches from the refilled node took up to
14 s. All 40 answers had the bytes that were served live, each of the 188 Parquet files was the same on every node that
had it, and `verify` recomputed 572 pictures from 11.8 million reports on the refilled node without a difference.

The whole writer, checkpoints included, took 1.26 µs a report in the benchmark, which is 0.15 of a core for the full coast.
A profile of a loaded node gave it 21% of the process, nearer 0.3. The gap is not explained.

**A full disk,** by hand: each node's history on a small file system of its own, filled for 70 s under the `echo`
scenario. `status` said so, no scan went unanswered, and the trim stopped. Once there was room, all three nodes wrote the
missing stretches from the log, and verified. With the history then deleted on every node, the cluster was ready again in 6 s.
