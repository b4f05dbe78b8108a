# W-890 A repeated acknowledgement gets another answer

**Ended** by [answering the past from its own second](../answering-the-past.md). What follows is how it stood before.

**Found by** an independent check of clients' records under faults, at 0788bd47.

**How it shows.** During partitions, two sectors' copies of one call were acknowledged apart. The second acknowledgement was answered with its own alert and act. A second later, its repeat got the other copy's id and act, with the first id in `folded`: 1 repeat of 259 in that storm. Both were 200, and each act is listed once.

**Cause.** The answer is not kept with the key. Each request folds the copies of the sectors that then answer.

**No fix was tried.**

**Test.** `TestARepeatedAcknowledgementGetsTheSameAlertOnceItsCopyIsListed` is marked as expected to fail.
