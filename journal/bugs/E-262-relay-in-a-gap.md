# E-262 A slow relay threw a ship back along its wake

**Found by** an independent test of the fix of E-202, which caused it.

**How it showed.** It was 790 m astern for 25 s.

**Cause.** No remembered fix lay near a position from a gap in direct hearing.

**Fix.** A position in the wake is old too if it lies in a gap of over 45 s.

**Test.** `TestWhatOnlyASlowRelayHeardInAGapMovesNoShipAstern`.

**Cost.** A bad fix that ends such a gap can still stand for a minute.
