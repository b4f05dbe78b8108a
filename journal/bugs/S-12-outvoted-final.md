# S-12 A replica that was outvoted still served its wrong final

**How it showed.** A replica miscomputed a step, stood down and recovered. It then served that version with no track, where the others had
one.

**Cause.** The wrong cuts stayed in the node's window, which ignored their replacements.

**Fix.** On dissent, and only then, the replica retracts its cuts: its window and its newest stored tracks are emptied, and its
announcements have every node drop what it has encoded for that sector.

**Cost.** A new field in announcements.

**Test.** `TestAReplicaThatWasOutvotedNoLongerServesItsWrongFinal`.

**Attacked.** The replica and a node without one were first made to serve the wrong final, and the same replica then erred and retracted a second time, with the clock standing still. Both came to serve the right one
(`TestNoNodeGoesOnServingWhatAReplicaHasRetracted`).
