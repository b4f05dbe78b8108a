# H-60 Just after an upgrade, the last ten seconds were said not to be kept

**Found by** the [simulation](../cluster-simulation.md), once the checker noted each 404 of history.

**How it showed.** A request for the newest revision of a second that the old rules had shown got 404, until the new rules had cut its final.

**Cause.** New rules cannot compute such a second's revisions, and among the stored tracks "the newest" meant only the final.

**Fix.** Without a final, it is the stored revision 0.

**Cost.** None.

**Test.** `TestASecondThatOldRulesShowedIsServedBeforeItIsFinal`. Without the fix, seven seconds of nine are denied.
