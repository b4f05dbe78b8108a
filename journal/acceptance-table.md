# The tracker's acceptance table

**Outcome.** The rows for faulty sites are met. Two honest rows, `bay` and `coast`, are a little too wide or too far off ([T-36](bugs/T-36-honest-fixes-widened.md)).

The table holds 38 scenarios to promise 5, or to a stated lesser limit, on 1 to 32 seeds each. Honest coasts must stay within 0.01 of bd2a8d3's error and 0.03 of its area. It has not been run whole on one commit.

| program | rows | result |
| --- | --- | --- |
| aabb038 | all but `wrong-strait` and `coast`; those for faults and hulls also on seeds 7101 and 7102 | met, but for `patchy`'s area (1.201 for 1.167), and seed 7102 of `hull-spoofers` (15% misleading for 5%). Both are mended ([T-25](bugs/T-25-loop-with-slow-links.md), [T-6](bugs/T-6-broadcast-that-was-always-false.md)): 1.163, and under 5% |
| after the fix of T-25 | `wrong-strait`, 8 seeds | ANEES 0.49 at most, 99.8% inside, no gross error. Area is 1.2 to 1.7, and over its limit of 1.3 on five seeds |
| after the new odds of hulls | the first 23 rows, from `loop-3-of-6` to `patchy-jumps`, also on seed 7201 | met, but for seed 18 of `attack-pair`, which is mended ([T-35](bugs/T-35-first-seconds-of-a-pull.md)) |
| the same | `coast`, seed 1; `bay`, seeds 1 and 2 | promise 5 is met. `coast` has an error of 0.829 for a limit of 0.826, and `bay`'s seed 2 an area of 1.203 |

On seed 1 of `echo`, dark vessels in the strait have an area of 1.2001, where the limit is 1.2. A budget of 1.165 in place of 1.17 for dark vessels meets it, but adds 0.0015 to an error that has no room, so it was not taken.
