# C-474 The console said nothing of a node that was cut from its peers

**Found by** an independent test of C-400's fix, which caused it. No release had it.

**How it showed.** One node of three was cut off, and the browser reached all. There was no banner.

**Cause.** A node that answers is not called down, and nothing else was said of it.

**Fix.** A banner says that it is cut off from other nodes. No cost is known.

**Test.** "across a partition, no sector is said to have stopped" in `console/tests/sectors.spec.ts` now asks for that banner.
