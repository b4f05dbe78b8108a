# A second reading: the store, thin links, late fixes, sleep, Parquet and a zone's rules

Each was read by somebody who had not written it, for what plain use or an ordinary fault could lose, hide or overstate. The trials were in the simulation, and none on real nodes.

## Fixed

| fault | shown by | fix |
| --- | --- | --- |
| On a thinned link a beacon's position took turns like any new label, since only a scan's `calls` went first | 1,500 targets on 19 kbit/s: 0 of 24 beacons that were each reported once came in time. Now all do | Reports that ask for help have their own part, which passes for 10 s newer. As `urgent`, a ship that says "aground" for days would have made the others give way |
| Every vessel in a zone with `longest_stay_s` has a condition, until a fifth of that time after it has gone. These took the room of all zones' entries | beside 20,000 stays, 65 entries into another zone raised 64 alerts | Stays have their own room. A shorter memory would have let an outage restart the count |

## Open

- **Rounding hides that a site only predicts a track.** The tracker tells that from an ellipse which grows by a fraction of a percent, and rounding moves it in steps of 3%.
  With `compact.RoundReport` laid over every report in the tracker's tests, eight fail. In six a sunk craft stays shown, at a site that gives no `seen_ms`. One loses a witness for 2% of the time on one seed, and one weighs other sources.
  A finer step would cost a thin link bytes, and a looser rule could drop real vessels. Either needs the scoreboard. It was later [fixed at the sender](thin-links.md#tracks-that-may-be-coasting).
- A line, a speed limit and an entry still share one room. Clutter in a harbour with a limit of days can fill that of the stays: an alert then says so.
- A part of up to 100 late fixes that comes late three times is given up. It is in history, but not in the picture.
- A cluster that is started from copies of the disks shares its original's folder in the store, and expires it by its own retention. The guide now says so.

## A wrong guess

Relays are found by equal velocities, to 0.002 m/s, and rounding has steps of 0.02. But every test that a copy is no witness passes with all sites rounded, or every other one.
On `wrong-relay`, `wrong-relay-mild`, `loop-3-of-3`, `loop-bearing` and `loop-range`, two seeds each, revision 0 then had no gross error. The least inside was 99.83%, against 99.88% with exact reports.

Reading found nothing in the store's upload, release, expiry or restore, in the differences' bases, the remote register, sleep, the pages of Parquet or the recorder's file.

## Two changed tests

`strikePlan` only adds a plan's own settings to the same faults and checks. `blobs_test.go` keeps its limits, but no longer asked that the disk is whole after the copy: it does again.
Its store has the files as a peer would give them, which the uploader never writes. `store_test.go` has the real layout.
