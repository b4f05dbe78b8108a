# W-591 A held-back cancellation cancelled a renewed call

**Found by** an independent test of the fixes for calls.

**How it showed.** One site heard a cancellation twice, 3 s apart. Then another, whose clock was 45 s slow, heard a new call. Seconds later its alert said "cancelled".

**Cause.** The first fix of [E-575](E-575.md) sent the second cancellation 7 s late, so it arrived after the call.

**Fix.** The agent holds no repeat back (`isSentAnew`). A link that delays the second cancellation in the same way should still have this effect, by reading `settledBy`. That takes a wrong clock and a wrong order of arrival together, as [W-520](W-520.md) does.

**Cost.** That of E-575.

**Test.** `TestARepeatGoesInTheScanOfItsOwnSecond`. The case also passes on real agents and a node.
