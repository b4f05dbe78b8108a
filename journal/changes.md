# Every change that users could see, up to a0219bc3

[The changelog](../CHANGELOG.md) has the upgrade steps and the main points. This is the long list, newest first.

## Since 4f62cb78

A guess may now flag, widen or raise an alert. It hides no vessel, and silences no alert.

- **Calls.** A cancellation raises its alert anew, and the call stands. Any text of a beacon but TEST, OFF and CANCEL is a call. New kinds `aground` and `not_under_command` carry a status with no position. A late "aground" is passed on as a call. An old position has `position_age_ms`.
- **Tracks.** `seen_ms` moves only on proof of a measurement, so `lost` may be raised for a track that is still shown. Boats with rare echoes, and craft that part, keep their tracks. A young dark track states no more `existence` than its site's record bears out.
- **Bounds.** `bound_m` holds where an echo may be a passer-by's, a new receiver may be a relay, or two close radars may be out alike. Radars whose trackers keep an acceleration are not widened as loops.
- **Ids.** Two dark boats that leave one track are both `reacquired`, as is one that is new just after an outage. No guess joins an undone merge again.
- **Alerts.** A pass that is predicted too close alerts however wide its tracks. A hung radar raises `blind`. Zones and leaps are noticed across borders.
- **History.** `status` and `/v1/history` list `unproven` times, in which confirmed records may have been lost. Replays of notes do not change. `verify` calls no evidence forged whose time the cluster may lack. A version has one compact form.
- **The agent** reads texts in AIS messages 6, 8, 25 and 26, aids in message 28, sleeping AIS targets, and a radar's NOGO. It gives AIS without a speed that of its wake, and leaves out birds, vehicles and helicopters.
- **Feeds.** CAT062 carries ships that only AIS holds. NMEA states uncertainty in `$PCPCU`. NMEA and GeoJSON tell of unwatched regions.
- **The console** tells of every call outside the watched waters, and shows a track's age from 15 s.
- **Explanations** get 503 if history is too busy to give their inputs. They came without them.
- **Scoring.** `make scoreboard` holds error rates to a committed baseline, and `make trial` leaves those to it. `+accelerating` simulates trackers that keep an acceleration.
- **Speed.** Three nodes carry the full coast on about two fifths of the processor time and memory. Settled vessels [rest](../docs/fusion.md#rest), and slow broadcasts sleep between their reports. `bench core` times the fusion alone, and `bench --phases` shows where a picture's time goes.
- **Overload.** No second loses its revision 0: a sector that is behind puts its finals off instead, and verdicts go on. Nodes that are short of cores compute each sector only once, and `/readyz` says so. On a large coast, a recent second's newest picture may wait up to 1.4 s for its final.
- **Beyond the shore.** Satellite AIS, LRIT and VMS are shown as [remote vessels](../docs/remote.md). Add such sites once every node is upgraded. An AIS agent now sends a broadcast that is too old to hold as a late fix.
- **Thin links.** On a slow link the agent rounds its reports, and sends differences of 5 to 9 bytes. If that is still too much, it sends each vessel less often, calls first, and the site is `thinned`.
- **Zones** can have [a speed limit, a longest stay and a line](../docs/alerts.md#zones).
- **Accuracy.** A track's mean goes towards the average of its sources. A sound broadcaster is fused from one fix and three echoes: its other sources have weight 0, and `witnesses` seldom passes 4.
- **Recorders.** A majority of a sector's replicas compute, and the rest only record, unless `always_computes` is set. While two differ, neither serves until the recorder has decided, or for a minute.
- **Centres.** A [witness](../docs/centres.md) stores the log and votes. `admit --take-over` goes on without a lost centre. `disk_never_restored` lets a rebooted node vote at once. Nodes no longer use NATS.
- **Sectors.** An overloaded sector can be divided, by load and never through a crowd. Sectors move, and divide onto spare nodes, by the measured time of their steps. Finals wait only for neighbours.
- **Storage.** History takes under half the disk. Checkpoints are thinned after an hour and after a day, and `retention` has `reports_days` and `tracks_days`. The logbook has an index, and keeps 400 days. `archive` keeps older history in an S3 store: give every node the same setting.
- **The past.** `GET /v1/passages` lists the vessels that passed a place. Evidence and searches read stored tracks.
- **Marking and sharing.** There are [classes, watch lists, manual tracks and scoped tokens](../docs/sharing.md). `feed --webhook` posts alerts, and `feed --reader-ca` asks readers for certificates. Prometheus gets `coastpic_open_alerts`, and Grafana a dashboard.
- **Fixes.** An id that gives way at a border is in `was` at once. The lone target of a slow radar no longer blinks. With few sources, or in a turn, `cov` covers an error that all of them share. An ended alert stays in its place. More sinkings raise `lost`. A zone that was crossed while mail was stopped raises its alert. A replay after a long outage of several sectors no longer differs in `missed_ms`, which made it fail. A radar target that holds its course exactly no longer fades as it draws away.
- **Simulation.** New scenarios are `five-coasts`, `crowd`, `ocean`, `filling-strait` and `anchored`. `simulate` has `--no-truth`, `load` has `--site-processes`, and `faults` has `--recorders`, `--centres`, `--witnesses`, `--lose-centres` and `--round-trip`.

## Calls and writes

- A call raises a new alert after the quarantine of the only site that gave it, and from a far namesake with no position.
- A merge with a lost track is refused. It could hide the next vessel to get that track's label.
- A node that is cut from the directory answers a write with 503, and not with a stale 412.
- A merge, a split or its undo has the `effect_ms` of its vessel's sector. Just after an outage, one whose track or sources have yet to return gets 503, and not 400.
- A retry must come from the same credential, or the same person who signed in: another of the same name gets 409. Finish a write before you replace its token. Acts have `credential`.
- A call in the last second before a division reaches its ship's alert.
- A vessel that is changing hands, or that is new at a border, no longer gets 404. A write on the new one can get 503 for about 12 s.
- `If-Match` also fails if its version is being undone, and `*` if the zone or note is being removed.
- A note that is written as two tracks join leaves the other track's note in place.
- A quarantined site's "aground" raises an alert.
- A message without a position goes to the namesake that its site can hear. The console keeps a dead sector's emergency through a change of waters, and mends its clock on a link that has slowed.
- A flooding site's calls all raise alerts, and a sector that was down is told of the calls that it missed. Alerts have `distant`, and `latest` has `seen_ms`.
- A quarantined site's calls raise alerts: to stop those too, remove it. Calls for which a list has no room are folded into an open alert with `holds`, and have `folded_into`.
- Hulls that will touch among berths, fast parallel passes, and a zone that was crossed in an outage now raise alerts. Ports get more `collision` alerts: a zone can `mute` them.
- An alert lists its caller's standing calls in `calls`, and no late, older or milder call replaces one. A DSC cancellation has the kind `cancel`.
- Every sector is told of every call. Alerts have `statuses` and `after_ms`, and an acknowledgement with `also` covers each alert's copies.
- `/v1/lost` and `/v1/tracks/ID` take `at_ms`. With it, a call's alert has the `latest` of that time.
- `If-Match` protects merged notes, which have `joined`, and zones whose sector is down. A bulk acknowledgement gets 503 if a sector that it needs is down.
- Sites have `hung`. Such a site's waters count as unwatched. The console marks calls outside the watched waters.

## The picture

- A relay that adds or drops an MMSI is no second witness. A radar's track with an MMSI, and a receiver's filtered one that begins beside an older track, wait about 40 s to be witnesses.
- A radar that repeats AIS fixes is not called hung when its last echo ends. One that does hang takes no ship's live fix out of the picture.
- A stall of all the disks no longer makes sectors miss each other's mail.
- A merge at a border no longer makes a final depend on when its mail came. An id that was lately shown there leads to its vessel, also with `at_ms`.
- Relays that blend tracks are wider in their first minute, and on under a dozen vessels. A late copy of states that its source never sent is no second witness. For that, a dark vessel's new local tracks are one witness for about 40 s, unless their sites are `independent`.
- A hung radar is called so though it passes on a live fix with only an MMSI, unless it states only sigmas.
- A broadcast that leaps under another label, or comes back from an outage away from its echo, is `disputed`.
- A radar that begins to follow a multiplying loop is no longer believed. Mark a loop's only honest witness `independent`, or it stays wider too.
- Young and swinging loops of relays are widened, and keep their vessels. A track that is always seconds old is no second witness, and more tracks of a faulty loop are `unchecked`.
- Tracks have `extent`, `bound_m`, `witnesses`, `part_of` and `maybe_was`, and the flags `unchecked`, `reacquired` and `border`. Sites may have `independent` and `tolerance`.
- The audit no longer moves or melts a fleet, and seldom accuses an honest site or relay.
- Fewer boats of a dense fleet, and fewer vessels beside large ships, are missed.
- The ellipse and `bound_m` hold a ship whose receiver is displaced, and reach the sender of more kinds of false broadcast. A chain of relays is one witness.
- A track that takes most of another's sources lists that id in `was`. `maybe_was` lists up to ten ids, the likeliest first, and a track with more is `reacquired`.
- Far fewer loops that multiply are overconfident, and some honest meshes are wider. A late copy is no witness, and a site is `unchecked` again soon after its last check.
- Slow craft beside buoys, moored yachts, and boats that one radar holds keep their own tracks. A track that has been shown stays while its site believes in it, so `existence` can be under 0.45.
- After an outage, or while finals wait for mail, live pictures and alerts go first. A final that is not yet made answers 503, with the reason.
- Finals wait for each neighbouring sector's mail, or say `unheard`, and later `missed_ms`. `fuse --mail` makes the same finals even then. A broadcast that leaps over a border is `disputed`. An MMSI that two sectors show has `mmsi_conflict`.
- A receiver may report 50,000 vessels. More are refused, by the new limit `vessels`, unless they call for help.
- A merge links two vessels, and undo gives each its id and note back, in any sector. A split leaves the id with the broadcast.
- No second of an outage has a revision 0. A trail lists its `gaps`, and `/v1/history` lists no expired time.

## Alerts and the console

- The console says Waiting while a site in view is `unknown`, and a far node learns that a site is silent. No filter hides a ship that is aground or not under command.
- A replay no longer lists vessels that were lost only later, and its notes do not change with a later merge or crossing.
- `blind` counts a site's waters beyond a border. More passes beside a lagging loop are warned in time.
- A dark boat that may have crossed a zone during a gap raises its alert.
- A scan's `calls` raise a `distress` alert at any age, with or without a position. Alerts have `caller`, `located`, `folded` and `latest`.
- Collisions are timed between hulls. Vessels in company raise none, and a crowd raises one.
- Honest craft raise fewer `spoof` alerts. A lie of under about 150 m takes up to seven minutes to raise one, or fifteen at a berth.
- On a thin link the console asks for `frames=differences`, which take a fifth of the bytes.
- The console marks unwatched water, live and in replay, and keeps drafts through a reload.
- The console gets a sector's alerts and picture from any node that has them, keeps an emergency whose sector goes down, and says when a list is incomplete or a sign-out unconfirmed.
- `/v1/sites?at_ms=` says which sites were `suspect`. `/v1/notes` gives the `parts` of joined notes. The comment of an evidence file says if seconds have no picture.
- Notes and zones take `If-Match`. One request can acknowledge many alerts. Evidence outside the coast or its history is refused.
- Every sign-in asks for a fresh login, and acts have the person's `subject`.

## Sites and feeds

- Positions from our own NMEA feed get `via-ais:` labels, so a returned feed cannot broadcast for a ship that has switched off. Such a feed no longer names a vessel that only your radars have: between two coasts, use CAT062.
- The agent passes on "aground" and "not under command" from a ship that has lost its position. A beacon's MAYDAY is a call though it has the word OFF or TEST. One station's wrong clock hides no ship that another hears.
- More of a radar's AIS targets are told from echoes, in TTD and CAT062. A failed receiver's GNS does not silence a radar, and the last of a radar's backlog is reported.
- A plotter that cannot keep up is held back or dropped, and is told of the targets that ended in the seconds that it skipped.
- The agent passes on a radar's AIS targets, under labels that begin `via-ais:`, and every safety text, which raises a caution of the kind `distress`. Acknowledgements have `vocabulary`.
- The agent reads ASTERIX 048, 010 and 034, TTD, IEC 61162-450, rescue aircraft, loggers' times, tables of AIS, packet captures and gzipped recordings.
- The agent passes on beacons, DSC calls and MAYDAY texts, reads buoys by default, and counts all that it passes over.
- The agent and the Go client work at round trips of up to 8 s with default settings.
- Echoes of a feed, late copies and a dead GPS no longer pass for new positions. A moving radar is refused.
- Large sites stay live on long and lossy links, and lose no scan to a dead node up to a round trip of 4 s. Calls for help pass reports on a thin link.
- The Go client gets pictures over long and thin links, skips for a slow callback, and leaves a node that lacks a region.
- A dead sensor is `silent` though other equipment shares its feed. One bad fix, or a late copy, no longer hides or misplaces a ship.
- A feed warns until it has reached a node, and holds back for a slow plotter.
- An acknowledgement may have `calls_refused` and `clock_doubt_ms`.

## Administration

- `verify` fails a backup whose logbook ends at a `move`, or five minutes before its history. `backup` fails on a node that runs and is cut off, hangs or has no majority; it still copies all that there is.
- A node that is left empty in a restored cluster waits for the backup's last acts. Entries of the logbook that wait for a majority outlast a restart, and a second restore logs none twice.
- A backup just after a restore has the restored logbook.
- The empty finals of a long outage outlast later upgrades.
- Folders gain `logbook/reach.json` and `logbook-waiting.jsonl`. Those without them open as before.
- An agent passes on a repeated call or cancellation after 2 s, not 10 s, since another site may have heard the opposite in between.
- While an upgrade waits, `/readyz` and `status` give the reason all the time.
- `backup` goes by the log's clock, and fails if a stretch has vanished from the copy. `verify` fails a backup without a logbook.
- A restored node gives its whole logbook at once, and 503 in place of zones, notes or sites that lack the backup's last changes, however late the other nodes start.
- `drain` waits for its revocations to spread. `credential issue` asks only one node to issue. `apply-sites` keeps new tokens in `tokens.json`, and a repeated run gives a new site the token that a failed one did not.
- `/v1/sites?at_ms=` leaves out sites that came later. `/v1/tracks/ID/note` gets 503 while the vessel's sector is down.
- A shorter `retention_days` now makes room on a disk that is too full for its logs.
- Hundreds of one viewer's streams no longer queue ahead of a node's other work.
- A division is put off to a later half minute while its sector lacks mail. Wait for the new sector in `GET /v1/status`, as `divide` does, and not for `at_ms`.
- A log stops until `admit` when most of its disks are known to be empty or to have lost writes. It went on, and could lose reports unsaid.
- After every node's clock has leapt ahead, a scan that would be late by the new time first gets `retry`.
- An upgrade loses no shown track, verdict or alert, even if every node is killed in it.
- Credentials, sites, zones, notes and merges are in one replicated directory. A write needs most of its replicas. Only a revocation still waits for every sector. Backups hold it as `directory.json.gz`.
- `init --node n1=HOST@north` and `add` name data centres. Replicas are spread over them, and `status` warns if they are not.
- One replica encodes history, and the others copy it. An emptied or new replica is ready before it has old history, which follows at `repair_bytes_per_second`.
- `status` and `/v1/history` give history's copies, gaps and unverified times.
- A new site joins only one sector. `status` shows how many replicas agree, and each sector's spare capacity.
- `logbook --json` lists every entry. A `public_certificate` for another name no longer breaks calls between nodes. A dead sector pages.
