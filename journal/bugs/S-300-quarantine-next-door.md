# S-300 A quarantined site stays in a neighbour's revision 0 for a second (open)

**Found by** an independent test of the core, in 6 of 20 quarantines that were sent late in a second. The finals are right.

**Cause.** The act takes effect at the next second. The neighbour hears of it by mail, and cuts revision 0 without waiting for any.

**Considered, and not built.** To take effect a second later would hide it on quick links only. It would also keep a bad site in its own sector's picture for that second, where the next one is promised.
To wait for mail would make every revision 0 depend on the slowest neighbour.
To hold back a request that comes late in a second is the first of those again: no picture would lose the site any sooner.
To have the neighbour read the act from the directory would only shorten the gap, since each log takes its copy in its own time ([W-751](W-751-second-of-effect.md) has two that were 2 s apart).

**Why it stays open.** An act can be logged just before a second, and word of it takes some time to reach another log. So the act must take effect later, or the neighbour's cut must wait. Each breaks another promise.

**Test.** `TestAQuarantinedSiteLeavesANeighboursFirstRevisionAtItsSecondOfEffect`, marked.
