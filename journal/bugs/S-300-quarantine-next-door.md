# S-300 A quarantined site stays in a neighbour's revision 0 for a second (open)

**Found by** an independent test of the core, in 6 of 20 quarantines that were sent late in a second. The finals are right.

**Cause.** The act takes effect at the next second. The neighbour hears of it by mail, and cuts revision 0 without waiting for any.

**Considered, and not built.** To take effect a second later would hide it on quick links only. It would also keep a bad site in its own sector's picture for that second, where the next one is promised.
To wait for mail would make every revision 0 depend on the slowest neighbour.

**Test.** `TestAQuarantinedSiteLeavesANeighboursFirstRevisionAtItsSecondOfEffect`, marked.
