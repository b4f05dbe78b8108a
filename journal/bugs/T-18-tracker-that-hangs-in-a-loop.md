# T-18 A tracker that hangs inside a relay loop leaves stale vessels in the picture

**How it shows.** Seeds 19 and 1041 of `random` read an ANEES of 13 and 20, with hundreds of gross errors.

**Cause** (in part read, not run). The hung site's own reports are left out, but the loop's other sites pass its stale tracks on beside their own moving ones, so they never seem hung.

**Still open.** No fix was tried. A track that stands still while it states a speed could be left out by itself, whatever the rest of its site does.

**Test.** `TestATrackerThatHangsInALoopLeavesTheCoastConsistent`.
