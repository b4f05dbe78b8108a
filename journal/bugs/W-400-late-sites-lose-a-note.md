# W-400 A dark boat that late sites report comes out of a gap without its note

**Found by** an independent test of the borders, as a lead. Its script showed it again in two of four runs on a real node. With the western sites 5 s late, a dark boat that held its course through a gap of 19 or 31 s got a new id and no note, and stayed in `/v1/lost`.

**Cause.** It is not the border's: the exported reports do the same on one sector. A vessel's last fix has the time and place of its newest report, but had the variances of the present second.
After 5 s, that of a fast boat's velocity was 17 to 490 m²/s², where it is 0.3 with prompt sites. The odds of the match fell from some 100,000 to 12 and 99, and 100 are needed.

Late sites also made each track look unmeasured. So when the final's id replaced a newcomer's, that was listed as a second, lost vessel.

**Fix.** The fix's variances are set back too (`fix.setBack`). A track that was taken for a lost vessel does not count as its neighbour. No cost is known.

**What failed.** We first compared two sectors with one, which hid it.

**Test.** `TestADarkBoatThatCrossesUnseenKeepsItsNoteThoughSitesAreLate`. On 60 seeds, 56 of 960 returns were wrong, and now none is.
