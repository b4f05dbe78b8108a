# W-466 A dark boat that crossed a border unseen, and soon sank, raised no `lost` alert

**Found by** an independent test of the borders. f74c4fe4 has it too.

**How it showed.** Radars missed 16 boats for 15 s near a border, and each sank 20 s later. Six raised nothing.

**Cause.** A dark vessel is missed only if it was followed for 80 s. The new sector did not count its time in the old one.

**Fix.** One that comes out of a gap with a neighbour's id needs no such time (`CameOver`). Through `fuse`, all 16 raise the alert, on three seeds.

**What failed.** To mark only the ids that the watch joins. After a gap of 12 s the tracker gives the id back itself, and six still raised nothing.

**Cost.** A false echo near a border that several radars report, lose and find again can raise the alert. How often was not measured.

**Test.** `TestADarkBoatThatCrossesABorderUnseenAndThenSinksIsMissed`.
