# K-44, K-45, K-51: Checks that could not fail

**Found by** a review of the checker and of the list of promises.

| before | now |
| --- | --- |
| A vessel that the finals dropped for a while was only counted | it fails *no final drops a vessel for a while*, unless that final lists its site's home as `unheard` |
| `maybe_was` always passed for `was` | only if the vessel's reports had a gap, or their mail was lacking |
| Finals that say `unheard` were only counted | they fail *a final says unheard only after an outage* after a single fault, after an outage of all nodes, or 451 s after any other |
| The list showed no promise as broken | it begins with those that are |
| C6, C9 and D54 had been reworded to pass | the strict forms stand beside them, as broken |

**Tests.** Three planted breaks in `TestEachPlantedOmissionIsCaught`, and `TestFinalsMaySayUnheardOnlyFromAnOutageOnAndNotForGood`.

**What then failed.** A few simulated runs break each new row ([counts](../promise-runs.md)). They fail `coastpic check` and `coastpic faults`.
`TestDrawnFaultsBreakNoPromise` only shows them, and each has a marked test: K-12's and [S-230's](S-230-overruled-quarantine.md).
In K-12's seed 71031, a vessel with one source leaves the finals at a quarantine of 4 s, and returns only 12 s after the release.

**Still excused:** `clock_doubt_ms`, a quarantined site's labels, and the finals after an upgrade, which are not recomputed.
