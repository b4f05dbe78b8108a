# E-592 A held-back renewed call was lost

**Found by** an independent test of the fixes for calls.

**How it showed.** A ship called, cancelled through another site, and called again within 10 s. If it then sent another text, or the agent was restarted, no new alert came.

**Cause.** The first fix of [E-575](E-575.md) kept the repeat only in memory, in an entry that the ship's next text replaced.

**Fix.** The agent holds no repeat back (`isSentAnew`).

**Cost.** That of E-575.

**Test.** `TestARepeatGoesInTheScanOfItsOwnSecond`. On real agents and a node, the case passed 13 runs of 14. The other, on an overloaded machine, kept no logs. A pause of the agent that hears the cancellation gives the same result: that is [W-594](W-594.md).
