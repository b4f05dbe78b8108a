# W-102 A ship that stops and then sinks raises nothing

**Found by** an independent test of the alerts.

**How it showed.** It vanished from four working sites, 18 km out.

**Cause.** Every stopped ship counted as berthed.

**Fix.** Only one that is moored or among berths does. An anchor that has not held after two minutes counts as dragging.

**Test.** `TestAStoppedShipThatVanishesIsLostUnlessItIsBerthed` and `TestAnAnchorThatNeverHoldsRaisesAnAlert`.
