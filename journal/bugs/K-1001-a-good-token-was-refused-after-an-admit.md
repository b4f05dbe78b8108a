# K-1001 After an admit, a good token got 401

Found by storms of the directory, in the simulation (2 of 75).

**How it showed.** With every disk of the directory lost, a node refused a token that another node had kept and had yet to log again.

**Cause.** A starting node waited 2 s at most for the others to do so, and only for those that it had heard already.

**Fix.** It waits those 2 s for every listed node, whose answers bring their revocations. An unknown token gets 503 until all have logged what they kept, or for 15 s.

**Test.** `TestNoTokenIsRefusedWhileTheNodeWithItsLastCopyHasYetToBeHeard`. Seeds 930027 and 930060 of `TestDrawnFaultsLoseNothingOfTheDirectory` failed 4 runs of 10 before, and 0 of 16 after.

**Cost.** Once a cluster has had an admit, a node that starts while another is down is ready 2 s later, and answers wrong tokens with 503 for 15 s. What only a node that stays away has kept is still unknown until it returns.
