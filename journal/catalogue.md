# History's catalogue is in the log

**Outcome.** A stretch exists once a majority of the replicas have logged that they store it, and only then is the log trimmed. Readers, the repair and the scrub go by that one list.
One replica encodes the Parquet. A move or an empty disk takes the last minutes, and old files follow.

## The problem

The names of the files were the index. To know whether a stretch existed, was this cluster's, was rightly computed or had expired, a node asked its peers nine kinds of question and held its own votes.
That made 15 bugs. A move and `/readyz` waited for every file, which for a month of the full coast is days, and each start read every seal.
A copy counted as a vote, so [one replica's mistake](bugs/H-12-disputed-checkpoint.md) could become a majority's, and nothing said so.

## Where the list lives

The log is trimmed every 15 s, so the list must outlast its own records. Only the last option was built.

| option | result |
| --- | --- |
| In the sector's snapshot | A node needs the list to find a snapshot, and a node that waits under other rules has no sector |
| In the roster's note, which is never trimmed | Every beat carries that, and an `admit` could keep the note and lose the records |
| A log of its own | Twice the logs to place and move, and an `admit` could cut the two at different times |
| In the sector's log, and logged whole before a trim | Chosen. A month is 87 kB, since a past hour is one line. To the sector these records are ticks, so they never reach the Parquet |

The whole is taken only if no other record has come since its author read the list. That one rule also begins the list, folds an hour, and begins again after a loss. A reader may start anywhere in the log.

A log can begin after some history: at the upgrade from a release, a restore, a division, or when the log is lost. All four use one *survey*, which follows the seals back from the log's first record.
It hashes and rewrites nothing, so a crash loses nothing, and a restart waits only for its first hour. A missing stretch is listed by its name alone. That replaced a planned flag for "some node was silent":
the repair treats such a stretch like any other that it lacks.

## What a stretch is named by

The plan was to name each file by its hash. On a disk they keep their old names, and the catalogue has the hashes. Only an hour's index, and the key by which a peer or a store is asked, have a hash in the name.

- The releases' seals differ from node to node, in their snapshots. One hash for each would have meant copying a third of all history again.
- Two versions of a stretch in one folder would be counted twice by the guide's DuckDB patterns.
- Half a million files cannot be renamed in a planned stop, so there would have been two schemes for good.

So a stretch is listed by its records and its last final's digest, and any copy with those will do.

## One replica encodes

The plan was for a standby to copy the whole stretch. That would have put one machine's snapshot into every restart, though the digests do not cover all that is in it. It now makes its own seal, snapshot and ledger, and copies
only the two Parquet files, if the other's records, verdicts, last final and last revision 0 equal its own. If no offer comes in 6 s, or the copy takes 5 s, it encodes from the log, and goes on so for two minutes.

Seconds of a core in 30 s of `fifty`, on each of three nodes that shared four cores of a busy machine. Each row is one run.

| | the archive | the bus | the whole node |
| --- | --- | --- | --- |
| before the catalogue (c1e47aeb) | 2.6, 2.8, 2.9 | 0.9, 1.0, 1.1 | 20.6, 19.6, 19.8 |
| the catalogue, and every replica encodes | 3.4, 2.8, 3.3 | 0.6, 0.6, 0.5 | 19.8, 20.7, 20.2 |
| the catalogue, and one encodes | 2.4, 2.9, 2.4 | 0.8, 0.9, 0.9 | 19.9, 21.7, 19.8 |

So it saves about 3% of a standby's work, which the totals are too noisy to show. It costs the link the two files, about two thirds of each stretch. It is kept because its share grows as the steps get cheaper.

## When a node is ready

To call an emptied node ready at once would let an administrator who follows the guide replace three disks in three minutes, and lose a month. So it is ready early only while a majority of the replicas are whole without it.
A second emptied node takes reports, but is not ready until one of the two has everything. `drain` still waits for every file.

## A month of files

172,560 stretches of small files, on three real nodes that shared four cores, with the files in the page cache. Where there are three figures it was done three times.

| | seconds | target |
| --- | --- | --- |
| with no catalogue, until reports are accepted | 2.6 | 60 |
| from then, until all is surveyed and every node is ready | 18 | |
| from then, until every hour has its vessels | 66 | |
| a killed node is ready | 3.6, 1.0, 1.0 | 5 |
| an emptied node is ready | 21 | 60 |
| the sector moves | 21 | 30 |
| a month's trail of a brief visit | 0.08, 0.08, 0.07 | 2 |
| and of a vessel that is in every stretch | 1.2, 1.1, 1.2 | 2 |
| an export of the last ten minutes | 0.15 | |

Of the 21 s, 15 are a wait by choice, so that a short history has all its copies first. The repair copied about 140 stretches a second. The full coast's files and indexes are far larger, so its trails will be slower.

    go test ./internal/trial/live -v -timeout 30m -run TimesWithALongHistory -history-days 30

## The step from c3c00e42

The full coast on one node, beside its load on four cores, of which a very busy machine gave it about one and a half: the new rules began after 38 s. Of those, 22 went to the conversion.
It decoded the log's tail three times, and copied each of millions of reports into a map by site and label. It now decodes only the scans that it wants, and copies in place.
The conversion then took 5.8 s of a core, for 9.8, and the new rules began after 22 s. The machine was somewhat less busy, so trust the first figure more. Each was one run.

**It is still not ready in a minute.** After 95 s, on the 2.6 cores that its load left it, its finals were 35 s old. The rest is the catching up after any outage, which waits for cheaper steps.

## Wrong guesses

- That it would be less code. With its package, history has about 1,800 lines more, where the plan was 3,000 fewer. The survey does some of what the chain did, and the doubts, the standby and the paced repair are new.
- That encoding was most of the archive's work. It is about a quarter.
- That a replica could check a stretch by `verify`'s code as it stood. Beside a running log that read the records from there, without their verdicts, and disputed every sound stretch.
- That deleting the oldest files on every node was as good as their expiry. Two tests did so. The catalogue calls that a loss, and exports of those times now fail where they used to succeed without them.
- A pass of the repair was bounded by time. Under the race detector on a busy machine, one then ended before a test's few stretches were copied. It is now bounded by bytes.
- A standby that was behind waited 150 s for an offer, when there was one that it disagreed with.

## What is left

- `bookmark`, `ahead` and `sector/shortcut` stay. To install a peer's snapshot is a recovery, during which a replica gives no verdicts, and a resting replica exists to give them. They can go with rest and hurry.
- A backup keeps what the catalogue has let go, so it still finds its gaps by its seals. It takes from the catalogue only which pictures are right.
- `Blobs` had no store behind it. [One came later](object-store.md), and uses that seam only for seals.
- A disputed stretch is named, and not corrected.
