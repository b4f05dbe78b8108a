# E-792 A loss of command raises nothing if the broadcast leaves its echo in that second

**Found by** an independent test of the fix of [E-711](E-711.md), of which it is the rest.

**How it shows.** A ship under radar stopped dead from 12 or 16 knots, and its next message said "not under command", with no position. It was shown with that status under a new id, and no alert came: 8 ships of 8.
With "aground" the alert came, but said that the status was probably set wrong. Every ship raised its alert with no radar, with a position, with a stop that took 3 s, or with the status 2 s later.

**Cause.** The agent reckons the last fix on, so the tracker parts it from the stopped echo, which keeps the id. `WasUnderCommand` and `WasAfloat` go by track, so the broadcast's new record has never said anything else.

**Fix.** [Statuses are read from reports](../statuses.md), which name their site. What a transponder has said goes with its MMSI.

**Test.** `TestAShipThatLosesCommandAsItsBroadcastLeavesItsEchoRaisesAnAlert`.
