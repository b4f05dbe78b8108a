# H-70 The checker timed cuts by its own clock

**How it showed.** Simulated seed 61016, five times in five: revision 0 listed an older report of a label, though a newer one had been acknowledged before that second.

**Cause.** Two of the three nodes' clocks had been set 400 ms ahead, and the log followed them, as it must. So it cut revision 0 some 300 ms before the observer's second.
A report that came in between was logged after the cut, and shown in revision 1. The promise is in the log's time, and the checker used its own. We had first suspected the grid of versions, which has no part in it.

| option | why not |
| --- | --- |
| Cut 500 ms after the second, and not 100 | Every picture would pay, and clocks that are further ahead would do the same |
| Slew the agreed clock forwards, at 1 ms a second | It would hide a fault of seconds, such as the simulation makes, and not a lasting one. A true correction would leave pictures late for minutes |
| Give the checker 500 ms of slack | It would then miss a log that one wrong clock had dragged ahead |
| **Go by the report's stamp, and check the stamps** | chosen. The others were rejected by reading |

**Fix.** A revision does not owe a report that is stamped after its cut. Such a stamp is over 100 ms later than its answer, and a new row of safety fails on every one of those, whether or not it meets a cut.
It is excused only while the director has most clocks that far ahead, and by 500 ms at most.

**Tests.** `TestOnlyMostClocksTogetherCanCutAPictureEarly`, `TestALogMayBeAsFarAheadAsMostClocks`, and five planted breaks.
