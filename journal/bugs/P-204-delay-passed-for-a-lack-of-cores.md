# P-204: Delay between nodes is taken for a lack of cores, and idle nodes refuse history
**PROMISE, weight 2.** PH1, PH2.

**Steps.** Three nearly idle nodes, with round trips of 160, 280 and 360 ms. No other fault. Export 20 s of reports.

**Got.** 11 of 35 exports, at all three nodes, got 503, "this node has no cores to spare for history", while `status` showed SPARE 100%. 1 run of 2: in that run the furthest node led a sector. Also in `storm.py @slow.plan`, after its faults had ended, for exports and past revisions. With no delay, or round trips of 50 ms: none.

**Cause,** from reading. A step's deadline runs from its cut's time (`cluster/replica/compute.go:176`), so the commit's round trips count against it. `noteOverrun` (`cluster/deadline`) calls 5 s of such lateness `starved`, however quick the steps were.

**Fix.** A cut's work is due two of its log's round trips later, and 1 s at most.
To change only `starved` was rejected: the queue would still have been late, and each slice of an export would have waited 3 s.

**Test.** `TestIdleNodesOnSlowLinksServeHistory`: 6 exports of 9 were refused before, and none after.

**Cost.** Full cores lengthen the measured round trip too, so their lateness counts for up to 1 s less. Round trips of over about 750 ms can still pass for lateness.

Found by an independent test of 18c5b366, whose script was not kept.
