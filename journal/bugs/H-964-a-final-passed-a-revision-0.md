# H-964 A final that ran ahead hid a revision 0

**Found by** simulated seed 880044, once in 100 runs. With readers that asked twenty times as often, about recent seconds, it showed in 9 repeats of 15.

**How it showed.** Just after a brief outage, one node said that a second's revision 0 "was never published". Another had served it.

**Cause.** Overtaken finals have their own lane. One was done before a live step that had been cut first, and became the newest version in the node's window.
The window then dropped that revision 0 as a repeat, and took the hole for an outage's.

**Fix.** The window keeps such a final, and does not announce it. The same 21 repeats then all passed.

**Wrong guesses.** That a replay had ended at a final which waited for mail; and that a young cluster took a missing stretch for expired. To print where each 404 was made settled it.

**Test.** `TestAFinalThatRunsAheadOfTheLiveStepsHidesNoRevision0`.
