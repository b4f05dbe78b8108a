# S-410 An old merge of tracks over 500 m apart lapsed at a border

**Found by** an independent test of the core. A broadcast and an echo 600 m apart were merged 4.5 km before a border, and were two tracks beyond it.

**Cause.** The neighbour first saw their labels minutes after the act, and took them for reused.

**Fix.** [The claim says which strands the merge has](../merges-that-travel.md).

**Test.** `TestAnOldMergeOfTracksFarApartHoldsAcrossABorder`.
