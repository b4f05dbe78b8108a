# S-22 A second whose step had panicked got 503 from most nodes, and made a test flaky

**How it showed.** On busy cores, `TestAllSurvivesAnUpgradeOfEveryNodeAtOnceAndThenAStepThatPanics` twice got 503, "can reach no replica", where it wanted 404.

**Cause.** A replica kept the failed cut in its window for up to five minutes, and answered with the step's own error. The node that asked took any error that it did not know for a
replica out of reach. Only history said 404. So the test passed only if the node that it had just restarted, whose window was empty, had caught up in time to ask its own history.

**Fix.** After two seconds the window lets go of a failed cut, as of any other, and remembers that it panicked. Every node then gives a 404 that says so, unless some replica has the picture.

**Cost.** None. An older node that asks a newer one still gives 503.

**Test.** `TestEveryNodeSaysThatASecondWhoseStepPanickedHasNoPicture` and `TestAStepThatPanickedOnOneReplicaHidesNoPicture`. The live test now also asks before the restart,
which failed without the fix.

**Attacked.** The step of a revision 0 or of a final panicked, on one replica or on all three, and we asked all four nodes for that revision's picture and view. All gave 404.
