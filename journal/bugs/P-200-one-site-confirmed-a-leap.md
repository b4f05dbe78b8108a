# P-200: One fast site confirms a wrong leap of 5 to 10 s, against all other sites
**WRONG, weight 2.** PL9 ("most sites that are sending have leapt too"), PV5, PB8.

**Steps.** Twelve prompt sites, of which one is 3 s fast. Two nodes' clocks of three leap 9 s ahead.

**Expected.** The cluster keeps its time: eleven sites contradict the leap.

**Got.** It follows, and is 9.0 s ahead. A scan that is 2 s old is `late`, for good. The node with the right clock is unready. Without the fast site the leap is held.

**Cause.** `Witness` (`cluster/log/clock/leap.go`) records a site only if `old || ahead`. In a leap of under 10 s, a right and prompt site is neither, so it is never counted `Against`. The vote is 1 to 0. By reading, a quarantined site can cast that vote too, since `Judge` calls `Witness` first.

**Fix.** A site whose scans fit the kept time counts against the leap, if some node's clock keeps that time too.

**Test.** `TestOneFastSiteDoesNotOutvoteThePromptOnes`.

**What failed (P-253).** At first such sites always counted against. An independent test of that fix showed that late sites then held a true correction of 6 s for good, while prompt ones got `retry`.
`TestLateSitesDoNotHoldBackALeapThatEveryClockShows` has that case.
One slow clock then did the same for a step of 3 s (P-271), so they now count only against a leap of over 5 s: `TestOneSlowClockAndLateSitesDoNotHoldBackASmallCorrection`.

**What remains.** If every node's clock leaps by 5 to 10 s, one fast site still confirms it. A true correction on a coast of late sites and one prompt one gives the same clocks and scans.
And the cost: a true correction of 5 to 10 s on such a coast waits until the last clock is corrected too, or for `confirm-time`.

Found by an independent test of 18c5b366, whose script was not kept.

**What is left is marked** by `TestOneFastSiteConfirmsNoLeapOfEveryClock`.
