# W-596 A far namesake with no position is taken for the only known caller (open)

**Found by** an independent test of the fixes for calls.

**How it shows.** A beacon's alert is open. Another with its MMSI and no fix is heard by a site 82 km away. Nothing is raised, and its cancellation marks the first as cancelled. A safety text is lost in the same way. It is the rest of [W-570](W-570.md) and [W-571](W-571.md).

**Cause.** If `findInReach` finds nobody, `findByNumber` takes any caller with that MMSI. `senderAmong` does not ask how far the site is.

**Why it stays.** No fix has been tried. A radio can carry that far, so to part the two would also double some single calls, and keep their cancellations from them. `liesWith` would have to part them across sectors too.

**Test.** `TestAFarNamesakeWithNoPositionRaisesItsOwnAlert`, which is marked as expected to fail.
