# E-423 One bad fix with a speed sailed a stopped vessel away

**Found by** an independent test of the clients and connectors.

**How it showed.** Its true fixes were thrown out for 48 to 157 s, and it ended up to 600 m off. The fix of E-311 caused this.

**Cause.** One fix counted as a departure, so each exact repeat from the berth passed for a copy that was whole minutes late.

**Fix.** One fix is a departure only if the feed has already given some message of that vessel twice. Always asking for two fixes was tried first, and failed 2 of the 300 seeds of `TestARelaysCopiesMoveNeitherAShipNorItsCall`.

**Test.** `TestOneBadFixWithASpeedIsNoDeparture`.

**Cost.** None. On a feed that gives late copies, E-311's cost remains. See also [E-458](E-458.md).
