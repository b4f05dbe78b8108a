# T-243 A ship that sent the MMSI 0 got a ghost

**Found by** an independent test of the fusion's fixes.

**How it showed.** One of two receivers missed its turn. There were two tracks in 49 finals of 225.

**Cause.** [T-107's fix](T-107-moored-namesakes.md) never took one nameless fix for another's stale one.

**Fix.** It does, if the two have been one vessel and no receiver holds them apart.

**Test.** `TestANamelessShipGetsNoGhostFromAReceiverThatMissesItsTurn`.
