# S-232: After a division and an outage, a live revision lists a report that is not its label's newest (open)

**Found by** simulated seed 75053, in two runs of four. It breaks *each revision holds what was acknowledged*, a row of safety.

**How it shows.** A sector divides at second 60, a node's links flap from 60.3, and a majority is frozen from 67 to 95. Revisions that are cut at 96 list a report from just before the division, though that label's next one was saved.

**Cause.** Not traced, and no fix has been tried. The first live step after the gap may leave out what was logged just before it. The checker has not been ruled out.

**Test.** `TestRevisionsHoldWhatWasSavedBetweenADivisionAndAnOutage`, marked.
