# W-560 No `blind` alert for water beyond a border

It is open.

**Found by** an independent check of clients' records.

**How it shows.** A radar 3 km west of a border alone sees the vessels 4 to 8 km east of it, and another covers its western waters. It falls silent, and neither sector raises `blind`.
One sector says that 80% of its waters are unwatched.

**Cause.** A site's waters are learned from the tracks that a sector fuses, and its own sector fuses none over 2 km beyond the border. The neighbour knows those waters, but `detectBlindness` passes over other sectors' sites.

**What was tried.** The neighbour judged those sites too, by the signs of life that mail brings. That raised the alert, and none in 6 minutes after the boats had merely gone. But it raised false ones in two scenes of three more:

- With mail stalled for a minute, it said of both of two working radars that they had "been silent for 30 s".
- With 1 of a silent radar's 31 boats beyond the border, it said that 100% of its waters were unwatched, where one sector raises nothing.

It was undone. A fix must tell stalled mail from silence, and add up a site's waters over sectors, which needs more in the notices.

**Test.** `TestWaterBeyondABorderIsBlindIfAndOnlyIfItsOneRadarIsSilent`, which is marked.
