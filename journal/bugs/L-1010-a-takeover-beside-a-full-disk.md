# L-1010 `--take-over` did nothing while the other centre's disk was full

Found by a fault test of real nodes.

**How it showed.** Nothing was saved, and the command said that every log had a leader, and exited with 0.

**Cause.** It went by the leader's beats.

**Fix.** Each replica says whether its disk has synced nothing for a second. If the log cannot save without such replicas, `admit` fails, names them, and says to make room or stop them. It does not go on beside them: a node that runs may get its room back at any time.

**Test.** `TestATakeoverSaysToStopACentreWhoseDiskIsFull`.

**Cost.** None.
