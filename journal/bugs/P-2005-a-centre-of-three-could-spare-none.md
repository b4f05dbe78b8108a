# P-2005 After a takeover, a centre of three nodes could not lose one

Found by a fault test of real nodes.

**How it showed.** In 3 + 3, each log stayed on two northern nodes after a takeover. When one died, nothing was saved, and no command helped.

**Cause.** The absent centre's places were kept for it, so no log got a third voter.

**Fix.** While the other centre is silent, a log is filled up to three. That centre still gets its half of the usual places when it returns. The third is dropped by `rebalance`, which checks first that the others have all the history.

**Test.** `TestACentreOfThreeThatHasTakenOverCanSpareANode`, and `TestASectorThatDividesAfterATakeoverReturnsToBothCentres` for the return.

**Cost.** A takeover starts a copy of each history to a third node. After the return, logs have five replicas until a `rebalance`. A centre of two nodes still cannot spare one.
