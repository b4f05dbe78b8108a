# E-480 A DSC position of ten zeros put a call at 0°N 0°E

**Found by** an independent test of the clients and connectors.

**How it showed.** The alert lay outside every desk's waters.

**Cause.** Only ten nines were taken for no position.

**Fix.** So are ten zeros. The call is then marked at its caller's track, or at the site.

**Test.** `TestEveryFormOfCallForHelpIsPassedOnOnce`.

**Cost.** A true call from that one square mile loses its position.
