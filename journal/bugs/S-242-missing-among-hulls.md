# S-242 Among hulls, a ship on a border can be missing from live pictures

**Found by** `TestBordersHideNoShipAmongHulls`, after the fix of [S-107](S-107-shown-by-neither-sector.md). On 4 seeds of 30, revision 0 lacked one ship for up to 8 s. No final did.

**Cause.** In the three that we traced, a live memory had the whole ship under the id that the finals gave to a piece of it, and that id was the neighbour's.

**Tried.** A live track in the sector's waters is now shown, under another id and with `border`, if the claim of its id has under half of its labels. That mended three of the seeds, and left 5 s of the fourth's 12. Of 30 fresh seeds, one then lacked a ship for 4 s, and one in a single final.
Claims are 13 s older than a live step, so no rule on them can be exact. Live steps would have to tell each other what they show.

**Fix.** That conclusion was wrong: see [duties](../duties.md), which replace the rule.

**Test.** `TestBordersHideNoShipThoughTheMemoriesDifferOnItsPieces`, which lacked a ship in 15 pictures.
