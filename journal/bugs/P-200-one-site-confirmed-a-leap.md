# P-200: One fast site confirms a wrong leap of 5 to 10 s, against all other sites
**WRONG, weight 2.** PL9 ("most sites that are sending have leapt too"), PV5, PB8.

**Steps.** Twelve prompt sites, of which one is 3 s fast. Two nodes' clocks of three leap 9 s ahead.

**Expected.** The cluster keeps its time: eleven sites contradict the leap.

**Got.** It follows, and is 9.0 s ahead. A scan that is 2 s old is `late`, for good. The node with the right clock is unready. Without the fast site the leap is held.

**Cause.** `Witness` (`cluster/log/clock/leap.go`) records a site only if `old || ahead`. In a leap of under 10 s, a right and prompt site is neither, so it is never counted `Against`. The vote is 1 to 0. By reading, a quarantined site can cast that vote too, since `Judge` calls `Witness` first.

**Fix.** A site whose scans fit the kept time counts against the leap.

**Test.** `TestOneFastSiteDoesNotOutvoteThePromptOnes`.

**Cost.** A true leap of under 10 s waits for `confirm-time` if most sites' scans are late by nearly as much. The two cases give the same scans.

Found by an independent test of 18c5b366, whose script was not kept.
