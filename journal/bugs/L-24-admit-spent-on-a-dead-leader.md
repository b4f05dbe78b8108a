# L-24 An `admit` that came just after the fault had no effect

**How it showed.** `TestADivisionStandsIfANodeThatIsPresentAtTheAdmitHasItsNewHalf` failed once on busy cores. The `admit` on n4, which ran throughout, did nothing, and two logs never went on.

**Cause.** The word is spent for each log that has a leader ([L-15](L-15-admit-stays-armed.md)). The node took that from the beats, which name a dead leader for 1.5 s more.

**Fix.** The node proposes an entry that changes nothing, and the word is spent only when that is committed. No leader can do that unless it has a majority after the word was given.

**Cost.** One small entry in each log for each `admit`. The word is spent half a second later.

**Test.** `TestAnOverrideThatIsGivenJustAfterTheLeaderDiedCounts`.

**Attacked.** By reading: the entry trims nothing and takes no sequence, a leader that cannot save refuses it, and an answer to an earlier word is not counted. The test fails without the fix, and those of L-15 still pass.
A second fault within a second of the log's return still finds the word in force. Before, that was half a second.

**A bug of that fix.** A node that heard the beats but could not reach the leader never got its entry committed, so the word stayed in force while the others went on. When one of them then stopped and the other lost its disk,
the word gave up records that had been acknowledged after it, where the log should have waited: 3,527 in the test. **Found by** a reader of the fix, and then shown by a developer of the log.
The word is now also spent once the beats show one leader committing records, from 1.5 s after it. Nor does a node that is checking its disk delay that any more (`TestAnOverrideIsSpentOnANodeThatCannotReachItsLeader`).

A node that hears nobody at all cannot tell a log that goes on without it from one that has stopped. There the word holds for its ten minutes, and does what it says: hence "first reconnect every node that survives".
