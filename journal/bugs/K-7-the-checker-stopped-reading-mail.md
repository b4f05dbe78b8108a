# K-7: The checker did not read the mail that came after the load

**Found by** [run 152](../promise-runs.md): 119 finals did not equal their recomputation. For the five that were read, the checker had made no final at all.

**Cause.** It read mail only up to the end of the load. A final that waits past that is made by the cluster, and never by the recomputation.
Run 152's files are gone, so the other 114 cannot be examined. A simulated outage that outlasts the load gives the same finding.

**Fix,** taken from 86153a0a. It reads on until it has made every final that was served. It also reads a new half's mail from the division on, and not from the next stretch.
Every served final is still compared.

**Test.** `TestFinalsThatGetTheirMailAfterTheLoadHasEndedAreRecomputed` fails without `readLateMail`.
