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

The rows for faults set no limit on area, and many are far wider than [the scorer's own limit](../internal/trial/score/README.md#limits) of 1.3. `wrong-strait` is over it on 13 seeds of 32, and at worst reads 1.72 ([T-36](bugs/T-36-honest-fixes-widened.md)).
On seed 1 of `echo`, dark vessels in the strait have an area of 1.2004, where the scorer's limit is 1.2. A budget of 1.165 in place of 1.17 for dark vessels met it, but adds 0.0015 to an error that has no room, so it was not taken.

Earlier runs of parts of the table found three misses, which were mended: `patchy`'s area ([T-25](bugs/T-25-loop-with-slow-links.md)), seed 7102 of `hull-spoofers` ([T-6](bugs/T-6-broadcast-that-was-always-false.md)) and seed 18 of `attack-pair` ([T-35](bugs/T-35-first-seconds-of-a-pull.md)).

**At 30a94a3,** with [the margin for quiet coasts](bugs/T-8-long-ships-taken-for-points.md), all 38 rows were run again, and all are met. The worst ANEES is 0.71, the least share inside 98.75%, and there is no gross error.
`bay` then has an error of 0.8002 and an area of 1.1652, and `patchy` 0.983 and 1.163.

All 38 rows were run again at c2bebd6, after the last fix, and are met.

## The scorer's own limits

`make trial` holds scenarios to [stricter limits](../internal/trial/score/README.md#limits) than that table. 68 rows were run at 13008c41 on **seed 8001 alone,** and those with a star again at 2519d766.
All keep promise 5: the worst ANEES is 0.67, the least share inside 98.8%, and there is no gross error. **40 miss some other limit,** as nearly all that were compared did at c1e47aeb.
Not run: `coast`, `wrong-strait`, `strait+labels+makes`, `bay+labels+makes+long` and `harbour+long`.

`strait` meets every limit. In revision 0, ANEES is 0.43 and 99.92% are inside; error is 0.81 and area 1.15 of the oracle's; 0.12% are missed and 0.15% doubled.

The first run found three regressions that every test had passed. They were traced on seeds 1 to 3, but seed 8001 showed two of them, so it is no longer fresh.

| figure | c1e47aeb | 13008c41 | mended | it came with |
| --- | --- | --- | --- | --- |
| `slow-area-spoof`, revision 0: error; missed | 2.01; 0.83% | 7.67; 2.03% | 2.14; 0.75% | b2801182, detached echoes |
| extra tracks after the cache is dropped, which its test only logs | 0.8% | 6.0% | 0.3% | the same |
| revision 0: `strait` doubled; `solent`'s late changes of id | 0.17%; 0.92 | 0.20%; 2.41 | 0.15%; 1.20 | for `solent`, ba07c790 or de5d841a: doubling in crowds |

**Still worse than c1e47aeb:** the area of `patchy` and `few`, doubled ships in `small+hulls+dark`, and `solent`'s ids. Autoferry meets its limits, with 3.5% of parts for 17.4%, but has 6 changes of id for 2.

These meet every limit: `attack-pair`, `australian-ais`\*, `autoferry`\*, `bay+makes+dark+pull`, `danish-ais`\*, `hull-spoofers`\*, `loop-3-of-6`, `loop-bearing`, `loop-many`, `loop-range-bay`, `patchy-frozen`, `patchy-loops`, `patchy-understated`, `quiet-buoy`, `quiet-drift`, `small+veto`, `solent-ais`\*, `strait`\*, `wrong-all+dark`, `wrong-bearing`, `wrong-feed`, `wrong-frozen`, `wrong-identity`, `wrong-range`, `wrong-relay`, `wrong-relay-spells`, `wrong-twice`, `wrong-understated`.

Each figure below is the worst revision's, with c1e47aeb's in brackets where that was run. The names are those of `score --terse`.

| scenario | limits missed |
| --- | --- |
| `antimeridian` | `ids` 2.91 (2.91); `ids15` 0.673 (0.673) |
| `attack-all`\* | `ghost` 50% (50.5%) |
| `bay` | `ids15` 1 (1.38); `errDS` 0.8092 (0.8091) |
| `bay+mixed` | `area` 4.86; `caught` 75.1% |
| `bay+traffic` | `err` 1.67; `miss` 1.26% |
| `echo` | `areaDS` 1.202 (1.205); `false` 0.873% (0.873%) |
| `few`\* | `area` 1.9 (1.72); `areaDS` 1.55 (1.32); `false` 2.84% (2.84%) |
| `few+hulls`\* | `err` 2.27 (2.16); `dblL` 7.21% (6.73%) |
| `few+hulls+dark`\* | `err` 2.15 (2.11); `dblL` 9.05% (7.76%) |
| `few-loop` | `area` 2.12 (1.95) |
| `few-understated` | `area` 1.91 |
| `foreign-dense` | `errDS` 0.822 (0.8035); `areaDS` 1.25 (1.22); `missS` 0.452% (0.477%); `dbl` 1.95% (1.23%); `ids` 16.2 (25); `ids15` 3.31 (4.25); `area` 1.21 (1.19) |
| `foreign-few` | `errDS` 0.928 (0.928); `areaDS` 1.31 (1.31); `miss` 0.609% (0.47%); `missD` 1.84% (1.37%); `dbl` 0.354% (0.313%); `ids15` 1.39 (2.22) |
| `foreign-motion` | `area` 1.21 (1.23); `errDS` 0.915 (0.915); `accused` 3.33% (6.67%) |
| `foreign-trackers` | `errDS` 0.943 (0.943); `dbl` 0.45% (0.361%); `ids15` 1.25 (1.96) |
| `foreign-vague` | `errDS` 1.13 (1.13); `miss` 0.83% (1.64%); `missS` 0.238% (0.219%); `missD` 2.83% (5.6%); `dbl` 0.98% (1.25%); `ids` 9.96 (8.23); `ids15` 7.02 (7.02) |
| `harbour`\* | `err` 1.69 (1.59); `miss` 0.81% (1.31%); `areaX` 2.68 (2.53); `flagL` 4.59% (4.18%) |
| `lively-late` | `in` 98.8% (98.8%); `reach` 98.8% (98.8%); `err` 1.04 (1.04); `area` 2.44 (2.45); `errDS` 1.03 (1.03); `areaDS` 2.7 (2.71) |
| `lone-understated` | `area` 147 |
| `loop-3-of-3` | `area` 94.5 (92.8); `dbl` 1.7% (1.7%); `err` 1.15 (1.15) |
| `loop-3-of-4` | `err` 1.107 (1.102); `area` 27.6 (41.6) |
| `loop-hulls` | `err` 1.53 (1.5); `area` 5.85 (5.58); `miss` 1.27% (1.74%) |
| `loop-makes` | `area` 1.38 (1.39) |
| `loop-range` | `dbl` 1.16% (1.19%) |
| `loop-receivers` | `area` 13.6 (14.1); `caught` 92.8% (92.8%) |
| `patchy`\* | `area` 1.24 (1.16); `errDS` 0.975 (0.975); `missD` 2.34% (2.07%); `dbl` 0.373% (0.397%) |
| `patchy+mixed` | `caught` 46.4%; `accused` 7.69% |
| `patchy-drifts` | `err` 4.55 (4.57) |
| `patchy-jumps` | `err` 4.57 (4.6) |
| `patchy-spoofers` | `err` 2 (2.01) |
| `slow-area-spoof`\* | `err` 2.14 (2.01); `area` 14 (12.7); `dbl` 1.26% (1.63%); `accused` 33.3% (33.3%) |
| `slow-area-spoof-relayed` | `err` 3.8 (3.7); `area` 23.9 (19.7); `miss` 1.43% (1.45%); `dbl` 3.54% (4.29%); `accused` 30% (30%) |
| `small+hulls+dark`\* | `err` 1.51 (1.53); `miss` 1.54% (1.93%); `dblL` 9.31% (4.19%) |
| `solent`\* | `area` 1.25 (1.25); `errDS` 0.841 (0.853); `miss` 1.41% (1.35%); `missS` 1.85% (1.78%); `missD` 5.96% (5.73%); `dbl` 1.48% (1.35%); `false` 1.1% (1.1%); `ids15` 1.2 (0.917); `areaDS` 1.201 (1.197) |
| `strait+hulls`\* | `err` 1.35; `areaX` 2.85; `miss` 1.03%; `dblL` 5.25% |
| `wrong-all` | `area` 1.38 |
| `wrong-clock` | `area` 2.04 |
| `wrong-fitful` | `area` 1.5 |
| `wrong-receiver` | `area` 18.5 |
| `wrong-relay-mild` | `caught` 0% (0%) |
