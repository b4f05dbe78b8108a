# K-16, K-17 Close passes that raise nothing, and needless alerts (open)

**Found by** the work on [needless alerts](../few-alerts.md).

**How it shows.** The harbour drill has an alert 30 s ahead of little over half of its close passes, where 80% are wanted. Two ships that met at 10 knots each, 25 m apart, raised nothing without radar.

**Cause.** We switched each exception off in turn, on the same tracks. Passes are of 397, on `harbour+real+incidents` 701. The Solent may have 8 alerts, Australia 2, and the demo 20.

| | passes | Solent | Australia | demo |
| --- | --- | --- | --- | --- |
| as it was | 207 | 2 | 2 | 13 |
| without the exception for berths | 265 | 51 | 15 | 21 |
| for moored vessels; for tugs; for closing under 3 knots | 208; 209; 211 | 2 | 2 | 13 |
| without all four | 295 | 52 | 18 | 25 |
| without that for rivers | 207 | 4 | 2 | 13 |
| looking 60 s ahead | 227, for 42% more wide alerts | 3 | 2 | 13 |

So even no exception gives 74%. With none, 93% have an alert at some time before the pass.

**What is fixed.** These narrower rules were tried alone, on seeds 701 and 702, where 413 passes of 789 were found.

| raised after all | passes | Solent | `world-ais`, 13 before |
| --- | --- | --- | --- |
| **among berths: a dark vessel within 20 m** | 451 | 2 | 13 |
| any dark vessel | 467 | 2 | 13 |
| both under way, within 20 m (**10 m** was kept, as a test asks) | 427 | 2 | 16 |
| **a hull run at, at 6 knots** | 420 | 5 | 18 |
| the same at 2 knots | 442 | 6 | 20 |
| three stopped vessels make a harbour | 435 | 4 | 33 |
| **parallel, and nearer than 2.5 s of their closing speed** | 413 | 2 | 16 |

No recording has dark craft, so we did not dare the second row for real marinas.
A dark pass that is predicted outside the limit now waits until it is 36 s ahead. That cost 7 passes, and took the wide alerts of `fleet` 21 to 32 from 3.1 to 1.9 in ten minutes for 500 vessels.

| not tuned on, but for the recordings and the demo | before | after |
| --- | --- | --- |
| harbour 711 and 712: passes of 774; wide alerts; all alerts | 443; 925; 2,904 | 486; 831; 2,872 |
| the same, with both under way, of 540 | 372 | 367 |
| `fleet` 101 to 120: wide alerts, where 2 are allowed | 1.1 | 0.7 |
| Solent; Australia; demo | 2; 2; 13 | 5; 2; 13 |
| `world-ais`: collision alerts | 13 | 23 |

**What is left.** 63% is not 80% (K-16). Needless alerts of other kinds are 2.3 to 3.5 in the harbour, where 1 is allowed, and `world-ais` is further over its allowance (K-17). We did not quiet `lost` or `spoof`: [their last changes](W-58-small-lies-alert-late.md) bought true alerts with those.

**Tests.** `TestAClosePassOnParallelCoursesRaisesAnAlertWithoutRadar`, `TestBerthsExcuseNoCollision`, `TestADarkPassThatIsPredictedWideIsNotRaisedSoonerThanItMustBe`.
`TestMostOfAHarboursClosePassesAreForeseen` holds what is reached. Row 7 of [the scoreboard](../scoreboard.md) holds the rate. `TestAHarboursNeedlessAlertsStayWithinTheirAllowance` is marked.

**What is open** fails `TestFourInFiveOfAHarboursClosePassesAreForeseen`, which is marked.
