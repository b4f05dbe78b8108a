# H-510: The reason why an upgrade waits came and went

**Found by** CI, in `TestWithoutAKeptProgramAnUpgradeWaitsAndNamesTheOneToStart`, on a commit that had passed before.

**How it showed.** A node had logged that it lacked the program of the rules in force. 2.6 s later its `/readyz` said only that the rules differed, and advised the same version on every node. They all had the same version.

On real nodes, 28 of 100 answers in such an upgrade lacked the reason. With the fix, none did.

**Cause.** A waiting replica looks for a snapshot every 4 s, by beginning a new run. Each run began with the general reason, and met the obstacle again a second later. It then also logged the warning anew. The test asks once, and the time that the nodes took to start decided whether that fell into such a second.

**Fix.** A run hands the obstacle that it last met to the next, which gives it as its reason if the same rules are in force. A run that meets none hands none on.

**Cost.** After most nodes have gone back to the old program, the others may name the obstacle for one more look, which is 10 s at most.

**Test.** `TestANodeSaysWhyAnUpgradeWaitsForAsLongAsItDoes` asks ten times a second for 15 s. It fails every time without the fix. The test that failed in CI has the same steps and times as before.
