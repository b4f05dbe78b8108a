# W-562 A vessel that passes a zone in a gap raises no alert if it returns under another id

**Ended** by [telling neighbours what was lost](../telling-what-was-lost.md). What follows is how it stood before.

It is fixed within a sector, and open across a border.

**Found by** an independent check of clients' records.

## Within a sector

**How it showed.** A dark boat was unreported for 45 s while it passed a zone. The watch took its new track for the lost boat, and raised no `zone` alert.

**Cause.** The line across a gap starts at the vessel's wake, its last sure place. `absorb` copies that only to a track that was born in the same second, and a dark boat is known again about 5 s later.

**Fix.** `returnAs` takes the lost vessel's wake.

**Test.** `TestAZoneThatADarkBoatCrossesInAGapRaisesAnAlert`.

## Across a border

**How it shows.** A ferry is last reported 400 m before a border, and 150 s later 2.6 km beyond it. Its ids are linked and its `lost` alert ends, but the zone on its way raises nothing. With one sector it does.

**Cause.** The new sector's watch keeps no record of a neighbour's lost vessel, so it has no wake. The old sector is told that the vessel is found, but not where.

**What was tried.** `joinFromAbroad` took the wake from the finals' list of the vessels that neighbours seek. That raised the alert in none of the test's four scenes with a border.
The list leaves out a vessel that the new sector has followed for 15 s, so it cannot serve them all. The watch's record of neighbours' vessels, or the notice of a find, must have the place. Both are stored formats.

**Test.** `TestAZoneThatAShipCrossesInAGapAtABorderRaisesAnAlert`, which is marked.
