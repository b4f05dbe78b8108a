# P-1006 Most of the load's "changes of node" were its own polling

**Found by** reading a load test's result: 16 consoles on a late coast changed node 4,728 times in 40 s.

**Cause.** The load asked for every late final at once, and counted each failed attempt as a console's. So did each attempt of a console while all nodes were down.

**Fix.** It asks for one final of a region at a time. A console counts once for each break in its stream. The same load now counts 11.

**Tests.** `TestAConsoleChangesNodeOnceForEachBreakInItsStream` and `TestOnlyTheOldestOfTheLateFinalsIsAskedForAndNoConsoleCountsThat`.

**Cost.** A final that never comes delays the measure of the next three. Earlier figures for `reconnects` cannot be compared with these.
