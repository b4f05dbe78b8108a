# E-19 A disk that hung stopped the agent's live scans

**How it showed.** It was found by reading. A write that never returned, and gave no error, stopped the goroutine that reads the
sensor.

**Cause.** The spool waited for each write, and removed files while it held its lock.

**Fix.** Nobody waits for the disk for over 2 s. The scan is then offered from memory, and its write goes on, so a disk that is
only slow loses nothing. Up to 128 jobs wait so.

**Cost.** On such a disk a scan may be sent before it is synced, or twice. It counts once.

**Test.** `TestADiskThatHangsHoldsUpNoLiveScanAndLosesNone`.

**Attacked.** To *read* a stored scan still waited for the disk without end, and kept one of the few places for scans under way, so four such would have stopped the live ones.
A read is now given up after 2 s, and its scan is kept (`TestAReadThatHangsIsGivenUpAndLosesNothing`).

**Attacked** again. Without that limit its test hangs. A scan whose read is given up is put off for longer each time, so the agent does not spin on it.
