# A node without its log took the sector to have moved away

**Found by** a scripted trial of the real programs.

**How it showed.** The backup of a node that had restarted while cut off passed, though stale (H-1008). A waiting node sent even its newest history to the store, and an upgrade then hung (H-1011).

**Cause.** "The log is not open here" stood for "other nodes hold it". Such a sector is excused in backups, and ages by the clock alone.

**Fix.** `noteTenure` tells three states apart. A sector has moved only if its replicas are known and this node is none of them, which a file remembers across restarts. A node that waits counts the stretches on its own disk, and so keeps its last minutes.

**Tests.** `TestANodeThatWaitsForItsLogKeepsItsLastMinutes`. `TestABackupKnowsWhetherItsNodeStillHoldsASector` took a closed log for a move; it now gives the replicas too, and has six states in place of three.

**Cost.** None.
