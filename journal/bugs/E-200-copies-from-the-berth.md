# E-200 A relay's late copies pulled a ship back to its berth

**Found by** an independent test of the clients and connectors.

**How it showed.** For 28 s a ship that had left was shown at rest, up to 585 m off.

**Cause.** Messages at rest were not remembered, since they may truly repeat.

**Fix.** They are, and a repeat is a copy once the last two fixes lie elsewhere. A late copy of a beacon's position is still a call, at its newest position.

**Test.** `TestLateCopiesNeverPullAShipBackToItsBerth`, `TestALateCopyOfABeaconsPositionDoesNotMoveItsCallBack`.

**Cost.** Memory for moored vessels' messages. In a ship's first 50 m, copies still count.
