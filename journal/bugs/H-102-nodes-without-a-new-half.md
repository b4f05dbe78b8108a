# H-102 Nodes without a new half counted as copies

**Found by** an independent test of history.

**Cause.** A span had an offset despite its error.

**Fix.** It is zero then.

**Test.** `TestOnlyTheReplicasOfADivisionsNewHalfCountAsItsCopies`.
