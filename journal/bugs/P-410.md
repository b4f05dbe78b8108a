# P-410 A held leap of the clocks refused calls for help

**Found by** an independent test of the core.

**How it showed.** Three nodes and one site of twelve leapt by an hour. That site's call got 503 on all 60 tries.

**Cause.** The record of calls waited on the leap, as reports must, though no verdict on a call depends on its time.

**Fix.** It no longer waits.

**Test.** `TestACallIsRaisedWhileALeapOfTheClocksIsHeld`.

**Cost.** None.
