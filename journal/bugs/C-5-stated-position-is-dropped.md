# C-5 A call's position is dropped if the caller has a track

**Found by** an independent test of the console.

**How it showed.** "Man overboard" sailed on with the ferry that reported it.

**Cause.** The track's position was written over the call's.

**Fix.** The alert has both: the stated one is in `calls` and in the reason.

**Test.** `TestACallNamesAndFlagsItsShipInAnySectorAndKeepsItsOwnPosition`.
