# H-71 The checker did not read the mail that came after the load

**How it showed.** In [run 152](../promise-runs.md), 119 finals did not equal their recomputation. For the five that the report named, the checker had made no final at all.

**Cause.** It read mail only to the end of the load. The finals of an outage wait for mail until that is over, so the cluster made them later, and the recomputation never did.
In simulation, an outage that outlasts the load gave the same finding for 54 finals of 78. Run 152's own files are gone.

**Fix.** It reads on until it has made every final that was served. All 78 are then equal.

**Test.** `TestFinalsThatGetTheirMailAfterTheLoadHasEndedAreRecomputed`.
