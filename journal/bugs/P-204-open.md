# P-204: Delay between nodes is taken for a lack of cores, and idle nodes refuse history (open)
**PROMISE, weight 2.** PH1, PH2. Script: `P-204.py PROGRAM [--control]`. `MS="90 90 90"` makes every round trip 360 ms.

**Steps.** Three nearly idle nodes, with round trips of 160, 280 and 360 ms. No other fault. Export 20 s of reports.

**Got.** 11 of 35 exports, at all three nodes, got 503, "this node has no cores to spare for history", while `status` showed SPARE 100%. 1 run of 2: in that run the furthest node led a sector. Also in `storm.py @slow.plan`, after its faults had ended, for exports and past revisions. With no delay, or round trips of 50 ms: none.

**Cause,** from reading. A step's deadline runs from its cut's time (`cluster/replica/compute.go:176`), so the commit's round trips count against it. `noteOverrun` (`cluster/deadline`) calls 5 s of such lateness `starved`, however quick the steps were.

**Fix.** Judge the lack of cores from when a step was offered.

**Three more runs, with `MS="90 90 90"`:**
- BUG: 23 of 24 exports got 503, no cores to spare; load 13
- BUG: 24 of 24 exports got 503, no cores to spare; load 13
- BUG: 23 of 26 exports got 503, no cores to spare; load 13

Found by an independent test of 18c5b366. Its script is not in the project.
