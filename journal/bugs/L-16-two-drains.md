# L-16 Of two drains at once, one waited for ever

**How it showed.** One waited for a placement that the other had overwritten.

**Cause.** Each computed a log's new replicas from where it was when the command began.

**Fix.** A move replaces one node in the newest roster, and waits for whatever that then wants. A drain looks again after each move, and once more after the node has lost its vote.

**Cost.** None.

**Test.** `TestTwoDrainsAtOnceBothFinish`.

**Attacked.** Three drains ran at once on five replicas, two of them of dead nodes. All finished, and nothing was lost.
