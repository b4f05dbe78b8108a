# The tracker's acceptance table

**Outcome.** All 38 rows were run on their own seeds at 8295f01 and again at 45ea5e4, which took 65 minutes of one core each, and all are met. Every seed of every row keeps promise 5 in each kind of revision, also where the row asks for less.

The table holds 38 scenarios to promise 5, or to a stated lesser limit, on 1 to 32 seeds each. Honest coasts must stay within 0.01 of bd2a8d3's error and 0.03 of its area.
The worst ANEES is 0.70 and the least share inside 98.7%, both on `lively-late`. There is no gross error. These seeds have all been seen while tracing; [random coasts](random-coasts.md) are the fresh check.

The honest rows have little room. These are means over the seeds, in revision 0, over the oracle's. The last three are of ca476ed.

| scenario | error | its limit | area | its limit |
| --- | --- | --- | --- | --- |
| `coast` | 0.8245 | 0.826 | 1.158 | 1.166 |
| `strait` | 0.810 | 0.814 | 1.147 | 1.165 |
| `bay` | 0.8009 | 0.801 | 1.164 | 1.166 |
| `echo` | 0.820 | 0.825 | 1.177 | 1.193 |
| `patchy` | 0.981 | 0.988 | 1.1669 | 1.167 |

The rows for faults set no limit on area, and many are far wider than [the scorer's own limit](../docs/scoring.md#limits) of 1.3. `wrong-strait` is over it on 13 seeds of 32, and at worst reads 1.72 ([T-36](bugs/T-36-honest-fixes-widened.md)).
On seed 1 of `echo`, dark vessels in the strait have an area of 1.2004, where the scorer's limit is 1.2. A budget of 1.165 in place of 1.17 for dark vessels met it, but adds 0.0015 to an error that has no room, so it was not taken.

Earlier runs of parts of the table found three misses, which were mended: `patchy`'s area ([T-25](bugs/T-25-loop-with-slow-links.md)), seed 7102 of `hull-spoofers` ([T-6](bugs/T-6-broadcast-that-was-always-false.md)) and seed 18 of `attack-pair` ([T-35](bugs/T-35-first-seconds-of-a-pull.md)).

**At 30a94a3,** with [the margin for quiet coasts](bugs/T-8-long-ships-taken-for-points.md), all 38 rows were run again, and all are met. The worst ANEES is 0.71, the least share inside 98.75%, and there is no gross error.
`bay` then has an error of 0.8002 and an area of 1.1652, and `patchy` 0.983 and 1.163.

All 38 rows were run again at c2bebd6, after the last fix, and are met.
