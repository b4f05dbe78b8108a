# L-2120 A deposed leader confirmed records that only it had

Found by the simulation of consensus, once its storms ran in two centres (`TestFaultsInEachLayout`, 3 + 2, seed 66).

**How it showed.** A leader confirmed a record that one disk of five had, and that the next leader had replaced. It was not tried on real nodes.

**Cause.** Where Raft's commit is not enough (uneven centres, or after an admit), replicas learn what is saved from the leader's beats. Beats and Raft's messages take different connections. So an old leader could hear that its successor had saved up to some index before it heard that it was deposed, and confirm its own entries up to there.

**Fix.** A leader counts nothing as saved beyond its own commit.

**Test.** `TestADeposedLeaderConfirmsNothingByWhatItsSuccessorHasSaved`.

**Cost.** None.
