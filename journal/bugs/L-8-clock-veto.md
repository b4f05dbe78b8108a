# L-8 One wrong clock vetoed every correction

**How it showed.** A node whose clock ran fast came to stamp by it, and reports were late. With one clock an hour out, a correction of the others by a second took all three out of service.

**Cause.** Any voter could stop a leap, even one that was outvoted and whose clock fitted nothing.

**Fix.** A majority always corrects the clock backwards, and it may return to where it had been. Only a clock that shows the present time can dispute a step forward.
While no majority agrees, a node stays no later than most of the others. A leader refuses a stamp that is over a second ahead of its own, as from a node that has been cut off.

**Cost.** With one node down, the slower of the other two clocks prevails once they are half a second apart.

**Test.** `TestOneClockThatRunsFastMakesNoReportLate`, `TestOneWrongClockTakesNoOtherNodeOutOfService` and `TestAClockThatRunsOnAloneStaysBehindAMajority`.

**Attacked.** Two clocks of five were an hour ahead together, and then an hour behind and a day ahead, while the other three were stepped by a second. Those three served, and accepted a scan that was 5 s old.
