# L-7 After `admit`, the history and the log disagreed

**How it showed.** A lone node whose logs were damaged never served again after `admit`. And when an absent node returned after one, the nodes' exports differed.

**Cause.** A new epoch gave out sequences that a history already had.

**Fix.** While a log has no leader, each node tells the others how far its history reaches. A log that is made anew, or admitted, begins after the newest history if that is longer than every present log.
Newest goes by time, since a node that missed an earlier `admit` may have a long history of records that were given up. The absent node's own stretches are the matter of H-4.

**Cost.** New fields in beats.

**Test.** `TestALoneNodeServesAgainAfterDamageAndAnAdmit`, `TestANodeThatReturnsAfterAnAdmitAnswersAsTheOthersDo` and `TestAnAdmitBeginsAfterAHistoryThatIsLongerThanEveryLog`.

**Attacked.** `make operations` admits with three replicas and with five, before and after a division. Nothing that was acknowledged afterwards was lost. It found [L-17](L-17-division-given-up.md), and damage to a divided coast found [L-18](L-18-new-half-without-a-log.md).
