# W-111 Folding hides a beacon's true position

**Found by** an independent test of the alerts.

**How it showed.** A beacon had no fix, then a bad one, then one 25 km away. The last was folded into the acknowledged first.

**Cause.** An alert that was raised without a position covered every later one.

**Fix.** A copy must lie with every alert of its fold, as each now stands.

**Test.** `TestABeaconsFixFarFromItsLastIsListedApart`.
