# S-42 A full stop for new rules left seconds without a final

**Found by** the tester of the core.

**How it showed.** After a stop of 30 s, twenty of its seconds had no final on any node. With the same rules each had one.

**Cause.** The finals that new rules make for the old ended 2 s after the last record, and their own began 10 s before the restart.

**Fix.** The first go on up to the restart.

**Cost.** After a long stop, history's writer makes up to eight minutes of finals, as after any outage.

**Test.** `TestEverySecondOfAStopForNewRulesGetsItsFinal`. It failed first.
