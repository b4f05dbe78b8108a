# L-24 An `admit` that came just after the fault had no effect

**How it showed.** `TestADivisionStandsIfANodeThatIsPresentAtTheAdmitHasItsNewHalf` failed once on busy cores. The `admit` on n4, which ran throughout, did nothing, and two logs never went on.

**Cause.** The word is spent for each log that has a leader ([L-15](L-15-admit-stays-armed.md)). The node took that from the beats, which name a dead leader for 1.5 s more.

**Fix.** The node proposes an entry that changes nothing, and the word is spent only when that is committed. No leader can do that unless it has a majority after the word was given.

**Cost.** One small entry in each log for each `admit`. The word is spent half a second later. It stays in force, for its ten minutes at most, on a node that cannot reach its log's leader.

**Test.** `TestAnOverrideThatIsGivenJustAfterTheLeaderDiedCounts`.

**Attacked.** By reading: the entry trims nothing and takes no sequence, a leader that cannot save refuses it, and an answer to an earlier word is not counted. The test fails without the fix, and those of L-15 still pass.
A second fault within a second of the log's return still finds the word in force. Before, that was half a second.
