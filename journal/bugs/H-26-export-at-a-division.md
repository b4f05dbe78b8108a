# H-26 An export in the moment of a division answered 200, and was empty

**How it showed.** In `make operations`, a node exported none of a region's acknowledged reports, in the second in which its sector divided. bd2a8d3 did the same.

**Cause.** The node chose the region's sector, and waited for that replica to apply all that was committed. The tick that it logged for that crossed the division.
The export then read the new half, whose replica had applied nothing, and so had nothing to list.

**Fix.** A request whose region has changed sector during its barrier gets 503. And an export of a new half always reaches the last record that it inherits, in case the division comes just after the barrier.

**Cost.** A request in that moment must be sent again.

**Test.** `TestAnExportInTheMomentOfADivisionIsWholeOrFails` and `TestTheNewHalfOfASectorExportsWhatItInheritsBeforeItHasRecovered`.

**Attacked.** An export that waited for its turn while its sector divided was still wrong: see [H-30](H-30-export-that-waited-through-a-division.md).
