# W-560 No `blind` alert for water beyond a border

**Found by** an independent check of clients' records.

**How it showed.** A radar 3 km west of a border alone saw the vessels 4 to 8 km east of it, and another covered its western waters. It fell silent, and neither sector raised `blind`.
One sector says that 80% of its waters are unwatched.

**Cause.** A site's waters were learned from the tracks that a sector fuses, and its own sector fuses none over 2 km beyond the border.

**Fix.** Its own sector accepts all its reports, so it now learns those waters from the ones that it does not fuse (`takeFarWaters`). No mail changes.

**What failed.** Having the neighbour judge the site. With mail stalled, that called working radars silent. It also took the waters on its side for all of them, and said 100% where one sector raises nothing.

**Measured** with `coastpic fuse` on 150 random coasts, each with a silent radar near a border. One sector raises `blind` on 50. Two sectors missed 9 of those and raised 5 others. Now they miss none, and raise 1 other.

**Cost.** One optional field among the watch's orders. While mail is stalled, the neighbour's sites count as covering nothing, as they did before.

**Tests.** `TestWaterBeyondABorderIsBlindIfAndOnlyIfItsOneRadarIsSilent`, `TestWaterBeyondABorderIsNoBlinderThanInOneSector`.
