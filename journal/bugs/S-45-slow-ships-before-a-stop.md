# S-45 A stop for new rules dropped the slow ships that had just been first heard

**Found by** a tester of the fixes to upgrades.

**How it showed.** Moored ships that had broadcast once, in the last 10 s before a stop or the last 30 s before a kill, were in no picture until they broadcast again.

**Cause.** A handover has the slow reports up to its final, and new rules read from 10 s before their restart. Nothing passed on those in between.

**Fix.** The epilogue, which reads those seconds, does.

**Cost.** A broadcast that came every second and ended in the first 3 s of that time is taken for a slow one, and coasts for longer.

**Test.** `TestAMooredShipThatWasFirstHeardJustBeforeAStopIsShownUnderNewRules`. It failed first.
