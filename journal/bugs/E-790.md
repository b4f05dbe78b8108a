# E-790 A neighbour's ship was doubled as it ran aground, or recovered

**Found by** an independent test of the fix of [E-717](E-717.md), which brought it.

**Cause.** Its label changed with its status, and the plot reckoned the old one on.

**Fix.** The plain label ends the `via-ais:` one, and then stays. Two real clusters now show one track each.

**Test.** `TestANeighboursShipIsReportedOnceThroughItsDistress`.
