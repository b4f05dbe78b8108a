# E-590 A held-back repeat raised a false emergency

**Found by** an independent test of the fixes for calls.

**How it showed.** A ship called twice, 3 s apart, and cancelled. A second site heard only the calls. About 4 s later, a new alert said that a call had followed the cancellation.

**Cause.** The first fix of [E-575](E-575.md) sent the repeat up to 8 s late, so it arrived after the cancellation.

**Fix.** The agent holds no repeat back (`isSentAnew`).

**Cost.** That of E-575.

**Test.** `TestARepeatGoesInTheScanOfItsOwnSecond`. The case also passes on real agents and a node.
