# One snapshot, and the old program finishes its own records

**Outcome.** A sector is saved as one snapshot, and opened by one function. New rules begin only at a snapshot that the old rules have made of their last final.
Each node keeps a copy of its program, so that this holds after a kill too. The handover, the epilogue, the pages, the jotted verdicts and alerts, and `unsealed.tracks` are gone.

## The problem

"All but the log can be recomputed" was false at every upgrade, because the new program computes something else. So each thing that the old program had served got a store of its own,
and each store had its own way to be stale, torn, foreign or on the one node that was down. Upgrades made 30 bugs, 20 of them found while fixing another, and nine stayed open.

The log is enough after all, if the old program can still be run. That is one mechanism in place of five.

## Where the rules change

| option | result |
| --- | --- |
| The new program runs the old one as the node, until all have been upgraded, as TigerBeetle does | Not built. A node holds several sectors, so all nodes would have to swap programs in the same second: a total outage at every upgrade |
| Log the snapshot, as the handover was | Not built. The full coast's is 54 MB, and it follows from the log in any case |
| Always at the end of a stretch | Built first. New rules then start exactly like a restart, and no stretch has two sets. But after a stop of all nodes the sector waited up to 15 s more, in which reports turn late and open alerts end. The fixtures' tests took 23 to 41 s |
| At the end of a stretch while the old rules run, and otherwise at once | Chosen. The same tests took 24 to 29 s. It costs one file, `remains`, which can be made again, and a *joint* stretch |

The third design was not kept as a commit of its own. Its code is the running case of the fourth.

An announcement names the stretch in which it counts. Two replicas may then announce at once, and no election is needed.

## What lasts

`Lasting` is gob, and not protobuf as was planned. It has about 1,000 fields, nearly all of them the acts, alerts and sites that the interface already defines. Protobuf would have meant a second copy of each,
and a mapping both ways. Gob goes by field names, so the earlier releases' checkpoints decode straight into it. The danger is that a renamed field is silently dropped.
`TestEveryFieldThatAReleaseStoredIsStillRead` does for it what `buf breaking` would. Only Go can read it.

The watch's whole memory lasts, with its timers. The tracker's does not, since its step is to be rebuilt. It exports a `Fleet`: vessels, their local tracks with each one's last report, and what is known of each site.

### Does that keep ids among hulls?

The cache was dropped at three seconds of each coast, and each run compared 30 s later with one that kept it. *Listed* ids have changed, and are in `was`. *Lost* ones are not, or are on another vessel.

| how the tracker goes on | `harbour+hulls`, of 1,288 ids: listed / lost | `strait+hulls+incidents`, of 9,185 |
| --- | --- | --- |
| the handover: a cold start, and ids by six labels | 30 / 7 | 162 / 26 |
| both memories, every track | 16 / 3 | 126 / 6 |
| the final memory only, every track | 17 / 1 | 118 / 13 |
| both, two tracks a vessel | 39 / 4 | |
| the final only, two tracks a vessel | 35 / 8 | |
| no reports: every vessel as if back from an outage | 19 / 6 | |
| for scale: the cache is kept, and one second's scans are left out | 3 / 1 | |

An upgrade uses the second row. Ordinary snapshots have the fifth, since their cache is dropped only by a restore, which is an outage in any case. A `skip` uses the third, and a second skip the sixth.

A wrong guess: that importing the groups would be all that mattered. It first gave *more* false tracks than a cold start, since every doubtful piece came back as an established vessel. Tracks beyond the unbroken run's:

| carried as well | `small+hulls+incidents`, of 22,197 | `few+hulls`, of 1,253 |
| --- | --- | --- |
| (the handover) | 153 | 303 |
| nothing | 295 | 379 |
| the evidence of hulls | 136 | 354 |
| and each vessel's length | 106 | 358 |
| and its doubt, and each site's doubling and clutter | 35 | 287 |
| that, and the count of seconds learned (not kept) | | 357 |
| that, and each site's peers alone | | 234 |
| that, and where each site sees alone | | 91 |
| that, with both | -8 | 35 |

With all of it, `few+hulls` has 294 tracks with no vessel in their 99% ellipse, for 263 unbroken, and `small+hulls+incidents` 210 for 231. No alert that had been raised is lost.
Marginal alerts of the next 20 s do differ: on the latter, 4 of 34 were not raised, and 10 others were.

    go test ./internal/trial/upgrade -run Dropping -v -args -every 20 -scenarios harbour+hulls

## The earlier releases

They kept no copy of themselves, and their last seconds are in loose files that differ from node to node. To let each node convert its own would have given the replicas different states.
So each node logs its files, and every replica converts them all. That also replaced the gathering of pages over the bus. The fixtures then showed no loss, where the old rescue had dropped a final of bd2a8d3.

Its unsealed tracks have no checksum. They used to be checked by writing them again, which stopped working once the file had more columns. Flipping a bit in each byte showed that
only a damaged column name got past Parquet's own checksums. The footer has each name twice, so the two are now compared.

## Costs

All were measured once, on four cores of a machine that was busy with other work.

| | |
| --- | --- |
| the kept program | 75 MB on each node |
| the fleet in each snapshot of the full coast | 0.12 s of a core, and 3.4 MB of the seal's 41. Pages and jotted verdicts are no longer written, and a handover no longer every 20 s |
| its last snapshot | 1.0 s to make, 0.65 s to read, and 25 MB compressed |
| a rolling upgrade of `fifty` on three nodes | verdicts paused for 3.8 s, and pictures for 7 s |
| from a killed c3c00e42, `fifty` on three nodes | verdicts after 20 s, and ready after 53 s |
| the same, the full coast on one node beside its load | verdicts after 16 s. It was still catching up 110 s later, at about 0.8 s for each final step |

## What is left

- Bookmarks, `shortcut` and `ahead` stay. They now hold snapshots, and a resting replica needs them.
- A division still copies the whole sector (`Heir`).
- After a stop of every node, the kept programs make the outage's finals without mail. Several sectors then say `unheard` for about six minutes.
- If every node loses the newest history, what people did in that time is lost with it. The handover, on the log's disk, used to outlast that.
