# W-283 A vessel that two sectors showed had its note under only one id

**Found by** seed 16 of `TestCallsAndActsOutlastAStorm`.

**How it showed.** After outages on both sides of a border, each sector showed a ship under an id of its own. `GET /v1/tracks/ID/note` gave 404 for one of them.

**Cause.** Whenever two sectors showed a note's vessel, the desk took one for a namesake.

**Fix.** It does so only if that sector found the vessel by its MMSI. One that followed the id has the same vessel.

**Cost.** None. `/v1/notes` still lists the note once, under one of the two ids.

**Test.** `TestStormsThatHaveFoundFaults`.
