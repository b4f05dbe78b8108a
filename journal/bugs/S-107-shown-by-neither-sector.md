# S-107 A ship that crossed a border was shown by neither sector

**Found by** an independent test of pictures and sectors.

**How it showed.** With no fault, a ship with ten sources was in no region for 9 s.

**Cause.** Its echoes parted and joined, and each sector took the other's id. Neither claimed it, and a title could not lapse for 5 s, nor while a gift was pending.

**Fix.** A title lapses at the first final whose notices lack it, and that final shows the vessel under its next id. See [the decision](../unclaimed-vessels.md).

**Test.** `TestBordersHideNoShipAmongHulls`. On three real nodes the same reports now leave no gap.

**Cost.** An id changes when its holder drops a vessel for even a second. `was` links the two. Live pictures can still have a gap: [S-242](S-242-missing-among-hulls.md).
