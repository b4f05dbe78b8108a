# History's budget: disk, cores and memory

**Outcome.** The full coast keeps about 390 GB a day on a replica, for 900. A checkpoint takes 0.07 of a core, for 0.14, and is never whole in memory.
The aim of 0.03 is missed, and so is that for encoding Parquet. The price of the disk is that a whole picture older than a day takes up to minutes.

All figures are of `coast`, on a shared Xeon with three or four times as many busy threads as cores. So they are processor times, each from one run, and like runs differ by a fifth.

## The problem

| one stretch of 15 s, at 41420ded | MB | GB a day |
| --- | --- | --- |
| reports | 59.3 | 342 |
| tracks | 9.6 | 55 |
| the checkpoint | 88.5 | 510 |

The checkpoint was built whole (128 MB), compressed whole, and copied into the seal. The replica waited for the first of those, and the writer for the rest.
Without any checkpoint a day would still be 397 GB, so thinning alone could not reach 400.

## Making a checkpoint

| for one checkpoint | before, s | after, s | how |
| --- | --- | --- | --- |
| encode | 0.87 | 0.70 | small floats and marks as plain words; one division for a float in place of three; no buffer to fault in |
| compress | 1.09 | 0.35 | S2 for zstd |

Two lone nodes under `fifty`, old and new at the same time, in seconds of a core for a minute:

| | 41420ded | now |
| --- | --- | --- |
| checkpoints, with their writes | 2.0 | 1.04 |
| reading back and the scrub; the spare | 0.68; 0.15 | 0.22; 0.04 |
| encoding Parquet | 2.9 | 3.2 |
| the node's peak memory, MiB, with the other changes of those days | 1,022 | 730 |
| history a day, by `status`, GB | 190 | 84 |

- **S2 alone made it 15% larger** (102 MB for 88.5). Most of the state is floats that were written as five-byte varints, and only zstd's entropy coder won that byte back. As plain words, S2 gives 88 MB, and zstd would give 81.
- **It has a file of its own,** since the seal's header comes first and needs its checksum. The file is named by that checksum: replicas may differ in these bytes, and a crash must not leave one's seal with the other's file.
- **S2's blocks each have a CRC,** so the spare and the old alerts read only the first tenth of the file. They used to hash all of it.
- **It gives way to the steps** at each 256 kB, for 3 s in all. One piece cannot: the 0.15 s in which gob encodes the lasting part.
- What is left is flat: floats 17%, gob 21%, marks 12%. The floor, one copy of 130 MB, is 0.002 of a core. Only a strand without pointers, written as it lies, would get near that.
- Not built: one replica makes it, and the other copies. Then one machine's fault would be in every restart.

## Reading back

A stretch is read again before each trim, by each replica that is asked, and by the scrub. SHA-256, with that of the writes, took 0.09 of a core on a lone node.
Each part now has an XXH64 too, and is checked by that: 17 ms for 55 MB of reports, with the read. A copy is checked as it is written, and no longer read again.
The scrub rested 30 times as long as it read, so a quicker hash would only have made it read more. It now takes at most 15 MB/s, which is a month in ten days.

## Smaller files

Bytes for each report, from one stretch that was written again each way:

| | bytes | |
| --- | --- | --- |
| groups of at most 500,000 rows, five to a stretch | 33.2 | before |
| labels in order of position | 34.3 | worse: `place` and `label` then cost 1.7 more |
| labels in order of covariance | 34.3 to 35.0 | the same, and the digits gain only 0.6 |
| exponents plain; in a dictionary | 33.9; **32.7** | |
| two groups to a stretch | **31.0** | labels and names are repeated less. The writer holds 94 MB in place of 52 |
| one group | 29.9 | not taken: it would hold 190 MB, and a replay would decode 15 s at once |
| both that are in bold | 30.7 | |
| and positions plain, in place of deltas | **30.3** | a search of a box takes 30% longer |

Parquet packs 32 deltas as wide as the widest, and a new vessel comes every 8 or 30 rows. So plain positions also took the tracks from 26.4 bytes to 24.7.
For their other columns, plain, split bytes and dictionaries were all larger. Covariances are 20 of a report's 30 bytes, and are noise.

Encoding takes 1.25 µs a report and 1.1 µs a track, which is 0.18 of a core on the one replica that does it. That has grown by a tenth, for the smaller files. It is spread over the library's values, dictionaries and pages,
and only a Parquet writer of our own would halve it.

## Thinning

| one checkpoint in | GB a day | steps to the farthest second |
| --- | --- | --- |
| 15 s | 510 | 15, which take 26 s of a core |
| a minute | 127 | 60 |
| five minutes | 25 | 300 |

Most questions are of the last hours. So all are kept for an hour, and one a minute for a day. That costs 120 GB once, or 1% of a month.
A checkpoint goes only if an earlier one leads to it by records alone, under this program's rules, and with no doubt about either. The one after new rules, a restore or a loss is no function of those before it.

## Two retentions

A stretch that ages gets a new seal that names less, and the files that this leaves out are deleted. Checks, transfers and backups go by the seal, so they need no list of what a disk ought to have.
To decide that by the stretch's age would turn every longer retention into a month of lost files.

The votes on a whole stretch are in the log. Those on its reports or tracks are only asked of the replicas, since the catalogue is the same either way.
Old alerts and acts are read from checkpoints, so those that outlive their reports are cut down to the watch's memory: 4 MB of 88.

## What is left

- A backup that runs each minute takes every checkpoint, and is never thinned. Nor is history from before an upgrade.
- The writer of the Parquet files holds about 40 MB more than it did.
