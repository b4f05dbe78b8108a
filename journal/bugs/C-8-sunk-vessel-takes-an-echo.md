# C-8 A sunk vessel took a neighbour's echo

**Found by** an independent test of the console.

**How it showed.** In the demo, 44 s after a vessel sank, its track took another's echo, and its `lost` alert ended for good.

**Cause.** Its last fix had been reckoned on until it was vague enough to fit anything.

**Fix.** An echo that was already followed elsewhere does not join a group that has only overdue fixes of a vessel under way.

**What failed.** Two small scenes that were written to show it passed without the fix, so the test plays the demo.

**Test.** `TestASunkVesselDoesNotTakeItsNeighboursEcho`.
