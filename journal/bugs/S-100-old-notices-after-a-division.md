# S-100 A division sent old notices again

**Found by** an independent test of pictures and sectors.

**How it showed.** A boat took the id of a departed ship whose radar label it had.

**Cause.** Each half's outbox had the whole's notices, and the other half took them.

**Fix.** A half passes over every notice that the whole gave.

**Test.** `TestAHalfPassesOverTheNoticesOfTheWhole`. On three real nodes the boat now keeps its id.

**Cost.** None.
