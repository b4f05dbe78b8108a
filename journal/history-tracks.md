# History keeps the tracks that were shown

**Outcome.** Each revision 0 and final is now kept without its sources, rounded to a centimetre, in a Parquet file beside the reports. For the
full coast that is **4.9 bytes for each report, on top of 45: 11% more disk**, and 0.03 of a core. Pictures outlive the rules that made
them, a trail is a search of those files, and a console replays the past without any fusion.

All figures are from `make bench-history`: the full coast, 120,000 reports and 12,000 tracks a second, on four threads of a busy
machine. They are processor seconds, and each is one run.

## The problem

A picture used to be only recomputed. After an upgrade every earlier second was a 404, and nothing could say where a vessel had been.
Then the coast became one sector, and an old picture of one region meant fusing all sixteen: 25 processor seconds and 800 MB for
half a minute of replay.

## Rounded, and only upwards

A track has sixteen floats that are noise to their last bit. Kept exactly they are about 110 bytes, or 22 for each report
(arithmetic), which is half as much again as all the rest of history. So they are rounded: 25 bytes a track.

To round a covariance element by element can make it smaller in some direction, and most of all where it is thin. We keep four
sigmas and six correlations. The sigmas are raised by a thousandth and rounded up, which outweighs any rounding of the correlations
(`shown/track.go` has the proof). So an old picture is never surer than the one that was shown. It cannot have the old digest, and says `"stored": true`.

## One file, in order of id

Rows in order of time suit a replay, and would make a trail read everything. Rows in order of id compress, since a vessel's next second is
like its last, and a replay then decodes a whole stretch at once. We built only the second. An index in the file's metadata gives
each id's rows, MMSIs and former ids. It is searched as text, because to parse 12,000 entries would take longer than the rest.

| | |
| --- | --- |
| a minute's replay of the whole coast | 1.2 s, where recomputing half a minute took 25 |
| a trail | 4 ms for each stretch by the clock, so about a second for an hour |

**A wrong guess: that Parquet's own checksums are enough.** A trail cannot afford the SHA-256 of each file, so it first relied on
the CRC of each page. A test that flips one bit at a time got a trail of the right length with wrong points: the pages' headers and the
footer have no checksum. The seal now has a CRC for every 32 kB.

## The last seconds before an upgrade

Tracks wait in memory until their stretch closes. After a crash they are computed again, but after an upgrade they cannot be. To write
each picture to disk as it is made would be 1.5 MB/s for something needed a few times a year, and would still leave each node with
only the seconds before it stopped. So a node saves them when it stops or is asked, and the writer that meets older rules gathers
from all. Only killing every node and then upgrading loses any, and at most 15 s.

The same writer must give verdicts to the records that the old rules had not sealed. It used to judge them by the coast file, so the
last reports of a site that had been added since were archived as invalid. The checker caught that in a rolling upgrade. It now takes
the sites from the handover.

## Stretches of 15 s

The new tracker has two memories, and a checkpoint grew to 21 MB. One every 10 s was 17.6 bytes a report, four times the tracks. With
replays served from the tracks we could space them out. A restart can use only a checkpoint that has been sealed, so one in mid-stretch
never helped it. Now a stretch is 15 s with one checkpoint at its end: 11.6 bytes a report, half as much to replay after a restart, and no
checkpoints kept apart for the open stretch. The tracks compress less well, 4.9 bytes against 4.5.

## What else got cheaper, and what did not

| | before | now | how |
| --- | --- | --- | --- |
| 30 s of reports, for each of 16 regions | 75 s | 14 s | position and time are read first, and the other fifty columns only for rows that are wanted; neighbouring sites' rows lie together |
| 30 whole finals in turn | 25 s | 19 s | without the live memory |
| 30 whole revisions 0 in turn | 24 s | 24 s | |
| the dearest single final | 8.7 s | 8.1 s | |
| the dearest single revision 0 | 10 s | 12 s | **worse**: its checkpoint is further back |
| held by one reader of whole pictures | 700 to 800 MB | 630 to 820 MB | |

A whole old picture of the full coast stays dear, since it takes a second copy of the sector. A node holds at most two, where it could hold five.

An empty disk used to copy the last two minutes of stretches, about 900 MB, only to read the seals that name their ledgers. It now asks a
peer for those lines, and copies one stretch of 90 MB before it serves.
