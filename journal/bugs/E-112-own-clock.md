# E-112 `--own-clock` failed on a clock that had been reset

**Found by** an independent test of the inputs.

**How it showed.** Every sentence tagged `c:3600` was refused.

**Cause.** The readers refused a bad time before it could be replaced.

**Fix.** With the flag, a bad tag, logger's time or time of day is taken off the sentence first. A table's row still needs a time that can be read.

**Test.** `TestWithItsOwnClockTheAgentTakesABadTimeForNone`.

**Cost.** Two more parses of each line, with the flag.
