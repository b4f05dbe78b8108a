# What the fixes since bd2a8d3 cost

Each bug's own file, in [bugs](bugs), has its cost too.

## Speed
`coastpic bench --scenario coast --seed 1 --seconds 60 --warm-up 15 --consoles 10,100,290 --cores-per-node 4`, on an idle machine of 32 cores. Each commit ran three times, in turn.
The figures are the median run, and the range. No picture was missed, and no timely report refused, in any of them.

| | bd2a8d3 | d8b1684 |
| --- | --- | --- |
| picture, 99th percentile | 310 ms (279 to 355) | 330 ms (314 to 339) |
| final, 99th percentile | 10.70 s (10.69 to 10.76) | 10.74 s (10.74 to 10.75) |
| acknowledgement, median | 9 ms (3 to 13) | 19 ms (14 to 19) |
| acknowledgement, 99th percentile | 37 ms (32 to 46) | 42 ms (41 to 44) |
| cores of the busiest node | 1.58 (1.42 to 1.68) | 1.67 (1.61 to 1.70) |
| peak memory of the largest node | 1,776 MiB (1,775 to 1,817) | 1,825 MiB (1,806 to 1,830) |

The later fixes cost far more processor time. The same run, on another such machine:

| | bd2a8d3 | cae695b |
| --- | --- | --- |
| picture, 99th percentile | 316 ms (306 to 369) | 380 ms (366 to 396) |
| final, 99th percentile | 10.72 s (10.72 to 10.82) | 10.81 s (10.79 to 10.85) |
| acknowledgement, median | 13 ms (12 to 15) | 21 ms (21 to 21) |
| acknowledgement, 99th percentile | 39 ms (38 to 44) | 52 ms (48 to 52) |
| cores of the busiest node | 1.65 (1.62 to 1.69) | **2.08** (1.90 to 2.08) |
| peak memory of the largest node | 1,806 MiB (1,792 to 1,842) | 1,873 MiB (1,836 to 1,885) |

We traced the rise on one node that carried the full coast alone, beside one of f295aa3, for 30 s on a busy machine. It took 3.93 cores for 3.42.
Half of the difference was the collector: more is kept alive, so the heap's budget left less room for garbage ([P-2](bugs/P-2-repeats.md)). The budget is now 150 MiB larger.
Most of the rest was the tracker, whose strands have grown from 168 bytes to 216, and its checkpoints. The accounts of connections and the notes of verdicts took under 1% each.

After the last fixes, on a third such machine. Only a leap over a border, the ids of parted vessels and P-11 were mended later.

| | bd2a8d3 | 667c994, but for those |
| --- | --- | --- |
| picture, 99th percentile | 292 ms (278 to 347) | 401 ms (385 to 411) |
| final, 99th percentile | 10.70 s (10.69 to 10.73) | 10.78 s (10.77 to 10.80) |
| acknowledgement, median | 4 ms (3 to 5) | 20 ms (20 to 21) |
| acknowledgement, 99th percentile | 36 ms (32 to 38) | 44 ms (44 to 53) |
| cores of the busiest node | 1.49 (1.43 to 1.57) | **1.90** (1.88 to 2.03) |
| peak memory of the largest node | 1,820 MiB (1,818 to 1,829) | **2,064 MiB** (2,056 to 2,077) |

## Accuracy
Areas are over the oracle's. These were measured as each change was made, and not on the last code.

| | before | after | for |
| --- | --- | --- | --- |
| area on honest `bay`, `echo` and `patchy` | 1.14 to 1.16 | 1.15 to 1.17 | [the slip](slip.md) |
| area on `patchy+dark` | 1.05 | **4.9**, and 8.5 to 9.9 in a later measurement | assuming hulls (T-8) |
| seconds of the real Solent recording's vessels that are flagged, of 332,000 | about 790 at 46b7790 | about 2,830 | not traced; probably doubts that outlast a silence (T-45, T-55) |
| sigma of a lone radar's track that claims 10 m | 12 m | 44 m | the same |
| area on a coast of dark points that one, two, or three and four radars see | 1.0, 1.07, 1.15 | **10 to 19**, 2.0 to 2.7, 1.20 to 1.28 | the same |
| area on `bay`, `patchy` and `echo`'s dark vessels, seed 1 | 1.159, 1.149, 1.200 | 1.160, 1.150, 1.200 | loops with slow links (T-25) |
| area on small coasts of hulls, and of points where hulls are not ruled out | | 7% and 2% more | sources that follow different points (T-8, T-43) |
| area on `bay` and `patchy`, seeds 1 to 4 | 1.162, 1.166 | 1.164, 1.167 | doubtful lone tracks, and far bearings with the most weight (T-43) |
| area on small honest random coasts, whose sites times their vessels are under 250 | | **45% more** | a margin for quiet coasts, and lost tracks (T-8, T-43) |
| area on `few` and `few+hulls`, seeds 1 to 4, and on `lively-late` | 2.1, 4.6, 2.2 | 2.8, 5.6, 2.6 | the same |
| sigma of a lone fix that claims 4 m, among six vessels or fewer | 4 m | 6 m | the same |
| area and error on `patchy`, seeds 1 to 4 | 1.167, 0.981 | 1.163, 0.983 | the same, paid for with a little accuracy (T-43) |
| area on a crowded coast of points that a radar and a camera watch (seed 10354) | 2.2 | 4.3 | hulls are ruled out less readily (T-42) |
| area on `wrong-strait`, seed 8013 | 1.12 | 1.7 | receivers that understate (T-7); see [T-36](bugs/T-36-honest-fixes-widened.md) |
| area on two random coasts with misaligned radars in a loop | 28, 580 | 37, 920 | widening across what a relay carries (T-41) |
| sigma beside a registered radar whose only accuser has jumped or slipped | about 20 m | about 0.7 of the offset | the accuser may be the one that is out (T-41) |
| the same beside one that has been out from the start, and that only one other radar checks | 10 m | about 0.7 of the offset, for good | the same reports come from a hostile peer (T-29) |
| sigma of an honest radar's track, if it is a loop's only witness | 8 to 33 m | 20 to 90 m until vessels turn, and for good beside some slow loops | it may be following the loop (T-44) |
| sigma of a lone echo, for 3 to 14 s after its site's long silence | its own | over 80 m | a fault may have begun meanwhile (T-50) |
| area on `patchy+mixed` | 1.39 | 1.44 | witnesses that may be wrong (T-41, T-44) |
| area on `lively-late` | 1.36 | 2.2 | late links (T-11) |
| honest vessels flagged in `harbour` | 0.5% | 1 to 1.5% | false broadcasts (T-6) |

The drill of alerts, on seeds 1 to 3 of `harbour+real+incidents` and `bay+real+incidents`, raises 26 needless alerts where it raised 29 ([W-35](bugs/W-35-needless-spoof-alerts.md)). [W-33](bugs/W-33-wide-ellipses-silenced-alerts.md) has the true alerts that it had lost, and finds again.

## Availability
| what now waits, or is refused | for |
| --- | --- |
| A leap of the clocks forward is held until the sites or an administrator bear it out. After a power cut of over a minute, service resumes 5 to 20 s later | L-3 |
| A stretch of history that only a silent node may have holds up `drain`, `/readyz` and that sector's exports | H-7, H-8 |
| History expires only when most replicas agree | H-2 |
| Notes, merges and splits get 503 while any sector is down, and evidence fails | W-11, H-10 |
| A node that is cut off takes no write, and answers 503 to a token that it does not know | A-4, A-5 |
| A second that an outage passed over has no revision 0 | S-7 |
| Each empty final of a long outage takes a replay, and is not stored, so it is gone after an upgrade | S-35 |
| After a long outage, a site can be left unread for 30 s, a replica can rest for 90 s, and history can be five minutes late | P-2 |
| After a restart while history is over 30 s behind, exports and trails of that time get 503 until one replica has computed it again | P-9 |
| While history is behind, all its tracks wait on disk and all its verdicts in memory: by arithmetic, 3 GB and 130 MB an hour on a node of the full coast. The tracks share a full disk's last 64 MiB with the log. After an upgrade, a stretch of the old rules waits for most replicas, and 5 s more for a frozen one | H-33 |
| After an upgrade, history waits up to ten minutes for a replica that is down, if it lacks a picture. Trails across the upgrade, and exports of the reports since, get 503 until then. Otherwise those trails do for about a second | H-36, H-37 |
| One token holds at most 96 MiB of a node, which is about 1,200 consoles, or far fewer that read whole pictures slowly | A-22 |
| A node with no replica of the credentials answers 503 while its bus is cut | A-23 |
| One merge or split beyond 256 that are in use is refused | W-26 |
| On a new or troubled connection, a scan of over 5 KiB takes one more round trip | P-2 |
| While all links are slow, a dead leader is replaced after up to 6 s, and a dead connection after 10 s | P-8 |
| A revocation waits for every node in reach, which takes up to 2 s, and gets 503 while any sector lacks a majority | A-23 |
| On a node that is short of cores, a token's heavy reads and replays wait, and its streams skip pictures that are late anyway | A-25 |
| A new cluster of several nodes starts 2.5 s later. A node of a grown cluster writes `joined-NAME.json` beside its configuration | L-26 |
| With one node down, another that restarts recomputes about a minute before it answers | H-12 |
| The upgrade from bd2a8d3 waits while up to six minutes of history are searched: about 6 s on the full coast, by estimate | S-10 |
| After an outage, a vessel that cannot be told from a neighbour gets a new id | S-32 |
| The search for earlier ids follows every outage of over 3 s, and no longer only those of 15 s | S-34 |
| A call from beyond a border whose mail bd2a8d3 lost in its last seconds is raised 10 s after the upgrade. Notices have `alerted` | W-36 |
| While a site keeps a heap of new tracks beside 25,000 that have gone, each second takes up to 0.6 s of two cores | S-32 |
| A new site cannot be added while any sector is down | S-38 |
| A node that waits in an upgrade reads a checkpoint and its sector's pictures every 5 s | S-36 |
| A console's note that is replaced before it is answered is always saved first | W-37 |
| After `admit`, an empty log is founded 2 s later | L-23 |
| There are about an eighth more collision alerts, since a caution that turns dangerous is raised again | W-2 |
| If two of a moving log's three or four voters are lost, `admit` waits until one of them is started on an empty disk | L-25 |
| A collision warning that follows a caution can come 15 s later, and the alert for a false broadcast beside another vessel later still | W-34, W-35 |
| An agent that starts on a pipe or port with messages waiting refuses those without a time for its first second, but for calls for help | E-23 |

## Formats and protocols
The rules are now number 93, so a cluster of bd2a8d3 goes through [an upgrade](../docs/upgrading.md). Its disks and backups are still read.

| where | what changed |
| --- | --- |
| the log's folder | the cluster's id, the node's name, and the last agreed time. A mark of the disk's generation is kept under `/run/coastpic`, which a container needs mounted |
| history and backups | each seal names its cluster and the stretch before it. New are `shape.json`, `beginning`, `rolls/`, `unsealed.verdicts` and `set-aside/` |
| the log's records | more fields in acts, mail and handovers. A handover of over 4 MiB is logged in parts, and that sector cannot go back to bd2a8d3 |
| the bus | more fields in beats, statuses and announcements, and a signed poll of the credentials |
| the log's records and the bus, later | labels' whereabouts in handovers; noted ships and renamings in notices; `heir` in a division's act; `resting`, `leapt_ms` and `passed` in statuses. A sector's id can be like `s2-2` |
| a node's folder | verdicts and alerts are written before they are served. New is `given-up-history/` |
| the last fixes | `RoundTrip` in beats, `followed` in notices, `station` and `every_ms` in rulings, a position in a note's act, `lateness` in lessons, and `cells` in seals. A bus message asks for a sector's divisions. New files are `log/admit-spent`, `history/*/cluster` and `history/*/pages`, which is synced once a second |
| checkpoints | each vessel's last fix, and one entry for each vessel that has gone (S-32), and when each came back (S-34). In the watch, the last vessel that each has swallowed (S-33) |
| checkpoints and handovers | the broadcasts that are in doubt (T-45); whether a note went to a neighbour's vessel (W-41) |
| checkpoints and handovers | what a dark vessel that has gone last broadcast (T-46); the vessels that an outage has taken (S-40); where each vessel was (S-41) |
| mail | a letter every 4 s for each site that reaches another sector, even with no reports (W-45); `leaps` in notices, and for two minutes the end of each (T-48); for 30 s, each broadcast that leaves a sector's reach (T-52) |
| notices | a claim's former ids, and the lines of dark vessels' notes (W-46) |
| the bus, for sites | `applied` and `current` (S-38, L-27) |
| checkpoints | when each site ended a long silence (T-50), and each vessel last took up an id (W-48) |
| acts, and the handover | where each label of a merge or a split was (`fixes`), and its last stray report (W-50) |
| checkpoints, for merges | the id that each merged vessel came with (S-47) |
| bookmarks | `openings` |
| `unsealed.tracks`, pages, bookmarks and rolls | a mark of the cluster, of 8 to 20 bytes, where earlier programs pass over it. Files without one are still read (H-28). The checksum of `unsealed.tracks` is in its Parquet footer (H-36) |
| the bus, for history | a peer can be asked for its pages (H-33) |
| the ledger of reports | fingerprints of 64 bits, which take about 60 MB more |
| the interface | the flag `unconfirmed`; `dropped` and `witness` in alerts; 409 for an `Idempotency-Key` that is used again; a signature in evidence |

## The bound, the calls and the snapshot
`coastpic bench --scenario coast --seed 4711 --seconds 50 --warm-up 15 --consoles 10,100,290 --cores-per-node 4`, on an idle AMD EPYC of 32 cores, three times each, in turn.
No picture was missed, and no timely report refused. The pictures were not scored, and the changes were not timed one by one.

| | c3c00e42 | 6bea0185 |
| --- | --- | --- |
| picture, 99th percentile | 354 ms (351 to 456) | 407 ms (362 to 413) |
| cores of the busiest node | 1.77 (1.77 to 2.03) | **2.05** (1.93 to 2.15) |
| peak memory of the largest node | 2,053 MiB (2,000 to 2,465) | 2,143 MiB (2,093 to 2,154) |

## With the catalogue, the directory and the register

The same command with seed 5813, three runs of each in turn, and pictures unscored:

| | c3c00e42 | 004c2d38 |
| --- | --- | --- |
| the busiest node's cores | 2.09, 1.69, 1.81 | 1.97, 2.05, 2.12 |
| the largest node's peak MiB | 2,437, 2,054, 2,053 | 2,132, 2,111, 2,124 |
| picture p99, ms | 495, 335, 352 | 419, 484, 426 |

## The fixes since 18c5b366

The same command with seed 6101, on an idle AMD EPYC of 32 cores, three runs of each in turn, and pictures unscored. No picture was missed, and no timely report refused. The changes were not timed one by one.

| | 18c5b366 | 47ede992 |
| --- | --- | --- |
| the busiest node's cores | 2.60, 2.27, 2.26 | **3.30, 3.00, 2.79** |
| the largest node's peak MiB | 2,692, 2,673, 2,103 | **3,449, 3,338, 3,298** |
| picture p99, ms | 1,036, 489, 436 | 1,158, 999, 635 |
| final p99, ms | 11,276, 10,842, 10,923 | **11,836, 11,402, 11,436** |
| times that a reader changed nodes | 132, 0, 0 | 2,198, 886, 804 |

| | 18c5b366 | 7f7373cf |
| --- | --- | --- |
| the busiest node's cores | 2.47, 2.33, 2.31 | **2.88, 2.91, 3.41** |
| the largest node's peak MiB | 2,814, 2,105, 2,695 | **3,444, 3,430, 3,587** |
| picture p99, ms | 752, 451, 582 | 663, 665, **2,207** |
| final p99, ms | 10,907, 10,870, 10,905 | 11,524, 11,050, **12,734** |
| times that a reader changed nodes | 0, 0, 0 | 919, 898, 2,031 |

**The last run missed both deadlines.** Its virtual cores waited 52 s for the host's, and those of the other five at most 2.2 s.

| | 18c5b366 | 8bc78c18, the last change of the product |
| --- | --- | --- |
| the busiest node's cores | 2.47, 2.04, 2.36 | **3.24, 3.23, 2.95** |
| the largest node's peak MiB | 2,750, 2,084, 2,109 | **3,605, 3,569, 3,431** |
| picture p99, ms | 765, 438, 473 | **1,466, 1,049,** 639 |
| final p99, ms | 11,035, 10,811, 10,865 | **11,767, 11,593, 11,019** |
| times that a reader changed nodes | 133, 0, 0 | 1,558, 906, 812 |

The first run's slowest final took 12.1 s, which misses its deadline.

On 4 cores, finals are now close to their deadline of 12 s.
By reading, the changes of node are those of the load's own fetcher of finals. It asks as each is cut, and a node that is still computing now answers 503, where it said 404. The client then tries the next node, with a growing pause that counts in the final's time.

## Accuracy since 18c5b366

These are 62 of the 67 simulated rows of `make trial`, on **seeds 8001 and 8002 alone,** by c6dd09d8's scorer. One seed of them takes about half a core-hour for each program, and the whole has 5 or 32.
Not run: `coast`, `wrong-strait`, `strait+labels+makes`, `bay+labels+makes+long`, `harbour+long` and the real recordings. The figures are of revision 0, over the 124 runs.

| | 18c5b366 | c6dd09d8 |
| --- | --- | --- |
| worst ANEES; least share inside; gross errors | 0.64; 98.8%; 0 | 0.63; 98.8%; 0 |
| median error and area, over the oracle's | 0.883; 1.273 | 0.874; 1.282 |
| mean share missed | 0.22% | 0.18% |
| mean share doubled | 0.58% | **0.75%** |
| mean share false | 2.0% | **2.4%** |
| mean changes of id a vessel-hour | 2.1 | 2.3 |
| `strait`'s dark error, in each seed's worst revision | 0.754; 0.770 | 0.757; 0.779 |

[K-38](bugs/K-38-the-trial-misses-limits.md) has the rows that miss a limit.

Of 200 fresh multiplying loops of the independent generator, 26 miss a limit after their first minute with 18c5b366, and none does now. **30 of their honest twins are too wide, for 17,** and the median area is 1.42, for 1.38.
[T-240's last fix](bugs/T-240-copies-that-differ.md) flags more new tracks `unchecked`: 39% on short honest coasts, for 32.
