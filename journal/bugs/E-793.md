# E-793 An old "not under command" with no position overruled newer messages

**Found by** an independent test of the fix of [E-711](E-711.md), which brought it.

**How it showed.** A message stamped five minutes earlier raised an alert.

**Cause.** Its status was put on the newest fix, whatever its time.

**Fix.** It must be no older than that fix.

**Test.** `TestAnOldStatusWithoutAPositionOverrulesNoNewerOne`.
