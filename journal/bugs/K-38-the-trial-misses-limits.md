# K-38 `make trial` misses many limits (the gate is replaced)

**Found by** [the acceptance table](../acceptance-table.md).

**`loop-3-of-3` 7002** was `suspect` 49% of the time. Its members slipped five times as much as honest sites can, but seemed unrelated, and so cleared each other.
No witness now clears a filter that slips 2.5 times too much, and it is suspect throughout. See `TestALoopsMembersDoNotClearEachOther`.

**`strait` 7003** has 1.208 times the oracle's dark area, for a limit of 1.2. With the lag of [T-110's fix](T-110-loop-passes-for-relays.md) switched off, it has 1.181.
So that is honest sites being widened as possible loops. [Each narrower lag that was tried](../circulation.md#winning-width-back-failed) made loops overconfident, so it stays.

**At c6dd09d8,** 43 of 62 rows miss a limit on seed 8001 or 8002. One of them misses only a limit on accusing sites, which another program cannot be scored on. 18c5b366 misses in 42.
[The costs](../cost-of-fixes.md#accuracy-since-18c5b366) say what was run. None breaks promise 5. `lively-late` has 98.8% inside, for the honest sites' limit of 99, as it had.

These limits are newly missed, or missed by far more. Each figure is the worst of both seeds and all revisions. Commits were compared on those seeds, so they are no longer fresh.

| row | figure | limit | 18c5b366 | c6dd09d8 | it came with |
| --- | --- | --- | --- | --- | --- |
| `strait` | dark area | 1.2 | 1.191 | 1.204 | probably the lag, as above |
| `foreign-trackers` | dark area; area | 1.2 | 1.198; 1.187 | 1.87; 1.23 | a change between 20d1e383 and f74c4fe4, probably [the pattern of residuals](../circulation.md). Only on 8002 |
| `bay+traffic` | long ships doubled | 3% | 2.7% | 5.5% | not traced; probably as in `few+hulls+dark` |
| `harbour` | the same | 3% | 2.6% | 4.0% | the same |
| `few+hulls+dark`, on 8001 | vessels doubled | | 4.1% | 7.5% | 6.3% by adba6ac5, which keeps shown tracks; 8.1% at 56fef9ee, which keeps boats apart through a close pass |
| `slow-area-spoof`, on 8001 | vessels doubled | 1% | 1.3% | 4.0% | 1.8% at 225ccae7, and 4.1% at b697b466. Both show vessels that a neighbour hid |
| `few` | false tracks | 0.3% | 2.8% | 4.3% | by adba6ac5 |
| `loop-3-of-3` | area | 1.3 | 118 | 621 | not traced; probably the lag |

The doubles are the price of hiding fewer vessels: on seeds 1 to 3, `slow-area-spoof` misses 0.5% for 1.1. So none of those changes was undone.

**Missed by both programs,** and not traced case by case:

| limit | rows |
| --- | --- |
| missed vessels | `attack-pair`, `bay+traffic`, `foreign-dense`, `foreign-few`, `foreign-vague`, `harbour`, `loop-hulls`, `patchy`, `slow-area-spoof`, `small+hulls+dark` |
| doubled vessels | `bay`, `few+hulls`, `few+hulls+dark`, `foreign-dense`, `foreign-few`, `foreign-trackers`, `foreign-vague`, `loop-3-of-3`, `loop-range`, `patchy`, `slow-area-spoof`, `slow-area-spoof-relayed`, `small+hulls+dark` |
| changes of id | `antimeridian`, `bay`, `echo`, `few`, `foreign-dense`, `foreign-few`, `foreign-trackers`, `foreign-vague` |

No row misses the limit on wrong names. In `foreign-few` 1, the longest cases of all three kinds are moored boats that lie within the radars' noise of a neighbour.

[The scoreboard](../scoreboard.md) now holds these figures. `TestAQuietCoastWithHullsPassesTheTrial` is a cheap row of what the trial still binds.
