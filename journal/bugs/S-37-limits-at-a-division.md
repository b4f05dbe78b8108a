# S-37 Limits that were set in the moment of a division never reached the new half

**Found by** the tester of the operator's tools.

**How it showed.** `PUT /v1/limits`, 1 ms after a division, got 200. In 4 runs of 6 the new half's sites kept the old limit.

**Cause.** The node told only the sectors that it knew of when the request came.

**Fix.** After the last, it makes sure that it has heard of every division so far (`Set.HearAll`), and tells any new half too.

**Cost.** The request takes up to a second longer.

**Test.** `TestLimitsThatAreSetInTheMomentOfADivisionHoldInBothHalves`, which needs `-long` and failed first.

**Besides,** the tester of the core found that a quarantine in that moment got 400, for a site that had just moved. It now gets 503.
