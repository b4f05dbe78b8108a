# W-313 A merged ship's call was put on its namesake

**Found by** an independent test of the clients.

**How it showed.** A ship whose MMSI a merge hid called without a position. The only alert lay on another vessel with that MMSI.

**Cause.** Merged MMSIs were asked only if no track showed the number.

**Fix.** With both, a call without a position is marked at its site, as for any two namesakes. One with a position goes to the nearer.

**Test.** `TestAMergedShipsCallIsNotPutOnItsNamesake`.
