# E-421 A paused agent dated an old cancellation as new

**Found by** an independent test of the clients and connectors.

**How it showed.** A ship cancelled a false alert, and later called "sinking" through another site. The paused agent woke, and the emergency then said that it was cancelled.

**Cause.** Fixes allowed for the wait, and calls did not.

**Fix.** Each is dated so that it can hide nothing: a cancellation, and the calls before it, at the start of the wait, and any other call at its end.

**Test.** `TestACancellationThatHasWaitedIsDatedAsACallIs`.

**Cost.** A true cancellation that has waited may be ignored, if another site heard the call meanwhile or its sentence was cut short.
If a scan is made between a waited call and its cancellation, that call keeps the time of the waking, and can still come first in its alert (E-487).

**Since replaced.** [A cancellation cancels nothing](../cancellations.md), and those tests now state that rule.
