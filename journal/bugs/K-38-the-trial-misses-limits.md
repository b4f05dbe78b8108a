# K-38 `make trial` misses many limits (open)

**Found by** [the acceptance table](../acceptance-table.md).

**`loop-3-of-3` 7002** was `suspect` 49% of the time. Its members slipped five times as much as honest sites can, but seemed unrelated, and so cleared each other.
No witness now clears a filter that slips 2.5 times too much, and it is suspect throughout. See `TestALoopsMembersDoNotClearEachOther`.

**`strait` 7003** has 1.208 times the oracle's dark area, for a limit of 1.2. With the lag of [T-110's fix](T-110-loop-passes-for-relays.md) switched off, it has 1.181.
So that is honest sites being widened as possible loops. [Each narrower lag that was tried](../circulation.md#winning-width-back-failed) made loops overconfident, so it stays.

**The other rows** were not worked on. `TestAQuietCoastWithHullsMeetsTheTrialsLimits` is a cheap one of them, marked as expected to fail.
