# W-49 Over slow mail, a caller in another sector's waters gets two alerts (open)

**Found by** the tester of the promises, in run 100: 6 of 76 callers, over links of 300 ms each way.

**Cause.** The sector that accepted a call raises it too, unless the other's receipt is logged within 1.5 s. That takes two trips between the sectors, and a commit in each.

**Why it stays.** Until the receipt comes, a slow neighbour looks the same as a dead one. To wait longer would make the only alert late whenever the neighbour is dead, which is worse than a second one.

**Test.** `TestACallHasOneAlertThoughTheMailIsSlow`, which is marked.

**In an upgrade.** From 46b7790, on busy cores, `TestAnUpgradeFromAnEarlierVersionKeepsWhatTheWatchHas` (which needs `-earlier`) failed both in turn and by a power cut: 20 ships had 26 alerts. The six second ones were of just those callers that lay in one sector's waters and were heard by the other's site. They had no track, and ended after a minute. That looks like this bug, but its cause was not traced.
