# T-91 Dark vessels are missed among hulls (now an error rate)

**How it shows.** `small+hulls+dark` misses 1.2% of its vessels on seeds 1 to 6, and 1.7% on 9101 to 9103, the worst 2.2%. The limit is 1%.

**Cause.** In nine missed seconds of ten, the vessel's echoes are in a neighbour's track, where they are outweighed. Echoes are [detached](../parts.md) only once broadcasts have proved hulls.

**Tried,** in revision 0 of seeds 1 to 6, for 100 s. The rows were switches of a few lines, and were not committed.

| | missed; worst seed | further parts | changes of id | error |
| --- | --- | --- | --- | --- |
| **as kept:** nothing is detached | 1.20%; 1.83% | 9.2% | 272 | 14.2 m |
| detach once dark echoes make hulls likely | 1.12%; 1.75% | 11.3% | 324 | 14.9 m |
| the same, with log odds 0.5 higher | 1.05%; 1.70% | 12.8% | 343 | 15.0 m |
| with terms for crowds, velocity, tenure and copies | 1.07%; 1.74% | 11.9% | 334 | 14.8 m |
| the same, with log odds 0.9 higher | 0.86%; 1.39% | 18.9% | 456 | 15.7 m |

None meets the limit on every seed. On 16 seeds, half held out, boosted trees on 32 features of each echo could find 0.62 of 1.32 points for 8 more parts, and today's odds 0.47.

**Flagged instead.** A dark track in a crowd is now `ambiguous` while a sensor has two echoes in it, and so is the neighbour of a hidden second track that still gets echoes.
Missed vessels outside the bound of every such track fell from 0.030 to 0.003% on seeds 1 to 6, but only from 0.029 to 0.015% on the fresh seeds. 18.2% of the vessels are flagged there, for 17.7%.

Most of the rest had just been taken into a neighbour's track, under way. A dark track is now `ambiguous` for 30 s after that (`TestADarkTrackIsAmbiguousOnceItHasTakenInAnotherBoat`).
On seeds 21 to 23, unflagged misses fell from 43 vessel-seconds to 12, and 16% of the vessels are flagged, for 12%.
To flag every dark track with two echoes of one sensor left 21, and flagged 29%. To flag those whose hulls overlap left 38.

**Tests.** `TestNearlyEveryDarkVesselThatIsMissedAmongHullsHasAnAmbiguousTrack` holds the flag. Row 3 of [the scoreboard](../scoreboard.md) holds the rate.
