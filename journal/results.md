# Results

*These figures are of [the first version](README.md#the-first-version). [The README](../README.md#results) has the present ones.*

Commit `887e09f`, seeds 4001 to 4005, by `coastpic score --scenario NAME --seeds …` (`make trial` runs most of them).
**Each cell is the worst of the five seeds.** Bold is a miss, with the number of seeds that missed. [the page on scoring](../internal/trial/score/README.md) defines each measure.

These seeds have been run twice, first at `4f1c449`. The changes since, to seams, silences and doubted broadcasts, moved five cells of these tables, each by 0.01, and no miss came or went.
Three got worse: `foreign-few`'s area in both revisions, and the final's coverage in `wrong-all`. No run showed an id twice, or a track below the floor. Seven of the scenarios were run a third time at `5c0c82f`, after the settlement of finals and the new rules for courses and false broadcasts: `echo`, `strait`, `coast`, `bay`, `antimeridian`, `wrong-identity` and `wrong-all`.
No cell moved by more than 0.03, except the doubles of false broadcasts. In `wrong-identity` they are now 1.23% in revision 0 and 1.12% in the final, and in `wrong-all` 1.57% and 1.50%. Those are still misses.

Nothing was tuned on these seeds. Three earlier sets (from 1001, 2001 and 3001) were each given up once one of them had been used to find a bug.
The worst of five moves a good deal from set to set: in the Solent, missed tracks read 0.41%, 0.85% and now 1.55%. We did not run the older code on these seeds, so that is not known to be chance alone.

## Honest sites

Revision 0:

| scenario | ANEES | 4-D | worst stratum | in the 99% ellipse, % | area ÷ oracle's | RMSE ÷ oracle's | the same, dark in the strait | missed, % | doubled, % | false, % | id changes an hour | below the floor | ids twice |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| *limit* | 1.0 | 1.0 | 1.1 | 98.5 | 1.2 | 1.0 | 0.92 | 0.5 | 0.2 | 1 | 1 | 0 | 0 |
| `echo` | 0.40 | 0.33 | 0.64 | 99.95 | 1.16 | 0.92 | 0.92 | 0.24 | **0.63** (3) | **1.53** (3) | **3.57** (3) | 0 | 0 |
| `strait` | 0.41 | 0.33 | 0.58 | 99.93 | 1.15 | 0.85 | 0.87 | 0.15 | **0.26** (1) | 0.07 | **2.13** (3) | 0 | 0 |
| `solent` | 0.37 | 0.26 | 0.97 | 99.91 | 1.13 | 0.90 | **0.96** (1) | **1.55** (4) | **1.63** (5) | **2.77** (5) | **10.19** (5) | 0 | 0 |
| `coast` | 0.39 | 0.31 | 0.54 | 99.94 | 1.15 | 0.86 | 0.89 | 0.11 | **0.22** (1) | 0.21 | **2.58** (5) | 0 | 0 |
| `bay` | 0.34 | 0.28 | 0.51 | 99.98 | 1.15 | 0.83 | 0.81 | 0.06 | 0.17 | 0.26 | **1.96** (4) | 0 | 0 |
| `antimeridian` | 0.43 | 0.36 | 0.70 | 99.94 | 1.14 | 0.86 | 0.90 | 0.12 | 0.12 | 0.50 | **3.55** (2) | 0 | 0 |
| `strait+late` | 0.37 | 0.38 | **1.18** (1) | 99.60 | 1.14 | 0.89 | 0.88 | 0.14 | **0.23** (1) | 0.08 | 0.82 | 0 | 0 |
| `foreign-trackers` | 0.45 | 0.36 | 0.85 | 99.80 | **1.52** (3) | 0.89 | 0.91 | 0.09 | **0.30** (2) | **3.01** (5) | **5.00** (5) | 0 | 0 |
| `foreign-motion` | 0.49 | 0.52 | 0.83 | 99.89 | 1.16 | 0.90 | **0.92** (1) | 0.03 | 0.06 | 0.33 | **1.75** (3) | 0 | 0 |
| `foreign-few` | 0.63 | 0.46 | 0.81 | 99.63 | 1.12 | 0.95 | **1.05** (4) | **0.78** (3) | **0.86** (3) | 0.88 | **15.69** (5) | 0 | 0 |
| `foreign-dense` | 0.95 | 0.91 | **1.18** (1) | **98.31** (1) | 1.16 | **1.23** (4) | **1.55** (5) | **0.73** (4) | **5.34** (5) | 0.13 | **37** (5) | 0 | 0 |
| `foreign-vague` | 0.63 | 0.56 | 0.96 | 99.23 | 1.15 | **1.26** (5) | **0.96** (5) | 0.49 | **5.09** (5) | 0.52 | **14.36** (5) | 0 | 0 |

The final:

| scenario | ANEES | 4-D | worst stratum | in the 99% ellipse, % | area ÷ oracle's | RMSE ÷ oracle's | the same, dark in the strait | missed, % | doubled, % | false, % | id changes an hour | below the floor | ids twice |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| *limit* | 1.0 | 1.0 | 1.1 | 98.5 | 1.2 | 1.0 | 0.92 | 0.5 | 0.2 | 1 | 1 | 0 | 0 |
| `echo` | 0.38 | 0.31 | 0.60 | 99.94 | 1.16 | 0.89 | 0.89 | 0.26 | **0.92** (3) | **1.74** (3) | **1.76** (2) | 0 | 0 |
| `strait` | 0.36 | 0.29 | 0.51 | 99.96 | 1.15 | 0.84 | 0.83 | 0.10 | 0.18 | 0.11 | 0.94 | 0 | 0 |
| `solent` | 0.33 | 0.24 | 0.85 | 99.93 | 1.16 | 0.90 | **0.98** (1) | **1.51** (4) | **1.60** (5) | **2.68** (5) | **7.51** (5) | 0 | 0 |
| `coast` | 0.37 | 0.29 | 0.48 | 99.96 | 1.15 | 0.83 | 0.84 | 0.08 | 0.15 | 0.13 | 0.61 | 0 | 0 |
| `bay` | 0.32 | 0.26 | 0.46 | 99.98 | 1.14 | 0.81 | 0.79 | 0.04 | 0.14 | 0.17 | 0.50 | 0 | 0 |
| `antimeridian` | 0.40 | 0.33 | 0.63 | 99.96 | 1.15 | 0.83 | 0.85 | 0.12 | 0.09 | 0.76 | 0.61 | 0 | 0 |
| `strait+late` | 0.36 | 0.29 | 0.51 | 99.96 | 1.15 | 0.84 | 0.83 | 0.10 | 0.18 | 0.11 | 0.92 | 0 | 0 |
| `foreign-trackers` | 0.45 | 0.36 | 0.76 | 99.85 | **1.48** (4) | 0.89 | 0.90 | 0.09 | **0.33** (2) | **2.92** (5) | 0.83 | 0 | 0 |
| `foreign-motion` | 0.44 | 0.46 | 0.72 | 99.93 | 1.16 | 0.88 | 0.88 | 0.03 | 0.05 | 0.25 | 0.58 | 0 | 0 |
| `foreign-few` | 0.61 | 0.45 | 0.77 | 99.56 | 1.12 | 0.93 | **1.01** (4) | **0.62** (2) | **0.72** (3) | 0.85 | **12.33** (5) | 0 | 0 |
| `foreign-dense` | **1.01** (1) | 0.92 | **1.24** (2) | 98.54 | 1.15 | **1.04** (4) | **1.26** (5) | **0.54** (1) | **4.56** (5) | 0.09 | **5.48** (5) | 0 | 0 |
| `foreign-vague` | 0.62 | 0.57 | 1.04 | 99.20 | 1.14 | **1.20** (5) | **0.98** (3) | 0.41 | **5.14** (5) | 0.48 | **5.11** (5) | 0 | 0 |

The naive product fails on every seed of the first seven scenarios, with an ANEES from 1.3 to 6.9.

**What is missed, and why.** The causes are from cases that we read on other seeds.
- **Id changes in revision 0** come mostly in a run's first 12 s, when a slow site's earlier report renames a dark vessel ([association.md](association.md)).
- **Doubles** are likewise commonest in those seconds, before it is known which sites relay each other.
- **The Solent** has about 70 vessels, so one wrong track is 1.4%. The false tracks were mostly receivers holding a vessel whose recording had ended; the doubles
  and id changes were rafted pairs. `echo` is as small, and its false tracks are clutter.
- **Honest sites were at some time suspect** beyond the limit of 2% in `coast` (2.5%, on one seed), `antimeridian` (17%, on one), `foreign-trackers` (up to 10%, on all),
  `foreign-motion` (7%, on one) and `foreign-vague` (up to 31%, on all).
- **`foreign-dense`,** 3,000 vessels in 30 km², and the harbours of **`foreign-vague`** defeat the sites' own trackers, and our picture there misses most limits.
- **The area in `foreign-trackers`** is not explained: it stays at 1.2 or more in the final with the audit, the floors or the noise for turns switched off.

## Wrong sites

From 20 s after a fault begins. `+dark` has no broadcasts. The last column of the first table is the ANEES of plain intersection with true association.

Revision 0:

| scenario | ANEES | 4-D | in the 99% ellipse, % | area ÷ informed oracle's | RMSE ÷ informed oracle's | missed, % | doubled, % | plain intersection |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| *limit* | 1.1 | 1.1 | 98 | 1.3 | 1.1 | 1 | 1 | |
| `wrong-all` | **1.43** (1) | 1.04 | **93.00** (2) | 1.25 | **1.95** (2) | 0.11 | **1.62** (5) | 2369.7–27560.9 |
| `wrong-all+dark` | 0.90 | 0.67 | **96.83** (2) | 1.14 | 0.94 | 0.09 | 0.19 | 28.0–286.6 |
| `wrong-bearing` | 0.34 | 0.28 | 99.99 | 1.15 | 0.83 | 0.05 | 0.12 | 0.7–19.6 |
| `wrong-bearing+dark` | 0.32 | 0.26 | 99.98 | 1.15 | 0.82 | 0.04 | 0.07 | 0.7–36.0 |
| `wrong-clock` | 0.36 | 0.30 | 99.96 | 1.15 | 0.84 | 0.06 | 0.20 | 0.5–0.7 |
| `wrong-clock+dark` | 0.32 | 0.27 | 99.97 | 1.14 | 0.83 | 0.03 | 0.07 | 0.5–0.6 |
| `wrong-feed` | 0.40 | 0.33 | 99.86 | 1.16 | 0.85 | 0.08 | 0.13 | 0.6–28.8 |
| `wrong-feed+dark` | 0.38 | 0.31 | 99.96 | 1.26 | 0.88 | 0.01 | 0.01 | 0.6–52.5 |
| `wrong-frozen` | 0.36 | 0.29 | 99.97 | 1.15 | 0.84 | 0.05 | 0.16 | 17.8–377.1 |
| `wrong-frozen+dark` | 0.32 | 0.27 | 99.98 | 1.14 | 0.82 | 0.03 | 0.08 | 3.9–226.1 |
| `wrong-identity` | 0.35 | 0.28 | 99.98 | 1.15 | 0.83 | 0.05 | **1.41** (5) | 72.6–245.1 |
| `wrong-range` | 0.34 | 0.28 | 99.99 | 1.15 | 0.83 | 0.05 | 0.13 | 3.1–38.1 |
| `wrong-range+dark` | 0.32 | 0.26 | 99.98 | 1.15 | 0.83 | 0.03 | 0.07 | 3.6–61.7 |
| `wrong-relay` | 0.35 | 0.28 | 99.94 | 1.18 | 0.84 | 0.20 | 0.23 | 73.9–493.4 |
| `wrong-relay+dark` | 0.33 | 0.27 | 99.90 | 1.17 | 0.83 | 0.11 | 0.21 | 33.9–245.9 |
| `wrong-relay-mild` | 0.93 | 1.02 | **97.74** (1) | 0.64 | 0.86 | 0.14 | 0.25 | 0.9–1.2 |
| `wrong-relay-spells` | 0.48 | 0.46 | 98.85 | 1.18 | 0.81 | 0.24 | 0.21 | 31.7–396.6 |
| `wrong-strait` | 0.53 | 0.44 | 99.30 | 1.19 | 0.90 | 0.18 | 0.23 | 9.2–109.4 |
| `wrong-understated` | 0.36 | 0.29 | 99.98 | 1.17 | 0.85 | 0.06 | 0.16 | 1.0–33.0 |
| `wrong-understated+dark` | 0.32 | 0.27 | 99.98 | 1.17 | 0.83 | 0.03 | 0.08 | 0.7–33.7 |

The final:

| scenario | ANEES | 4-D | in the 99% ellipse, % | area ÷ informed oracle's | RMSE ÷ informed oracle's | missed, % | doubled, % | wrong site-seconds suspect, % | honest sites ever suspect, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| *limit* | 1.1 | 1.1 | 98 | 1.3 | 1.1 | 1 | 1 | 95 | 2 |
| `wrong-all` | 0.91 | 0.83 | **96.41** (1) | **1.37** (1) | **1.13** (1) | 0.07 | **1.46** (4) | **82.82** (2) | 0.00 |
| `wrong-all+dark` | 0.57 | 0.51 | 98.80 | 1.21 | 0.92 | 0.07 | 0.13 | **86.54** (1) | **7.69** (1) |
| `wrong-bearing` | 0.32 | 0.26 | 99.99 | 1.15 | 0.81 | 0.04 | 0.09 | 100.00 | 0.00 |
| `wrong-bearing+dark` | 0.30 | 0.24 | 99.99 | 1.16 | 0.81 | 0.02 | 0.04 | 100.00 | 0.00 |
| `wrong-clock` | 0.32 | 0.26 | 99.98 | 1.15 | 0.83 | 0.04 | 0.15 | **80.77** (2) | 0.00 |
| `wrong-clock+dark` | 0.30 | 0.25 | 99.99 | 1.19 | 0.83 | 0.03 | 0.04 | **61.54** (2) | 0.00 |
| `wrong-feed` | 0.36 | 0.30 | 99.90 | 1.17 | 0.85 | 0.07 | 0.08 | 100.00 | 0.00 |
| `wrong-feed+dark` | 0.36 | 0.29 | 99.95 | 1.21 | 0.86 | 0.00 | 0.00 | 100.00 | 0.00 |
| `wrong-frozen` | 0.32 | 0.26 | 99.98 | 1.15 | 0.82 | 0.04 | 0.09 | 100.00 | 0.00 |
| `wrong-frozen+dark` | 0.30 | 0.25 | 99.99 | 1.14 | 0.81 | 0.02 | 0.07 | 100.00 | **3.85** (1) |
| `wrong-identity` | 0.33 | 0.27 | 99.98 | 1.15 | 0.81 | 0.04 | **1.28** (4) | – | 0.00 |
| `wrong-range` | 0.32 | 0.26 | 99.99 | 1.15 | 0.81 | 0.04 | 0.09 | 100.00 | 0.00 |
| `wrong-range+dark` | 0.29 | 0.24 | 99.99 | 1.16 | 0.81 | 0.02 | 0.04 | 100.00 | 0.00 |
| `wrong-relay` | 0.34 | 0.27 | 99.96 | 1.19 | 0.82 | 0.13 | 0.17 | 100.00 | 0.00 |
| `wrong-relay+dark` | 0.31 | 0.25 | 99.94 | 1.19 | 0.83 | 0.09 | 0.14 | 100.00 | 0.00 |
| `wrong-relay-mild` | 0.85 | 0.99 | **97.94** (1) | 0.69 | 0.87 | 0.11 | 0.20 | **0.00** (5) | 0.00 |
| `wrong-relay-spells` | 0.33 | 0.26 | 99.96 | 1.21 | 0.78 | 0.21 | 0.16 | 99.23 | 0.00 |
| `wrong-strait` | 0.40 | 0.32 | 99.93 | 1.20 | 0.91 | 0.13 | 0.13 | **92.31** (1) | 0.00 |
| `wrong-understated` | 0.32 | 0.26 | 99.98 | 1.17 | 0.82 | 0.04 | 0.10 | 100.00 | 0.00 |
| `wrong-understated+dark` | 0.30 | 0.25 | 99.99 | 1.21 | 0.82 | 0.03 | 0.04 | 100.00 | 0.00 |

**What is missed, and why**
- **With half of the sites wrong at once** (`wrong-all`), revision 0 is still overconfident on some seeds, down to 93% coverage. On other seeds the cause was a fault that began beside
  sites that were already inflated, which make poor witnesses ([audit.md](audit.md)).
- **`wrong-strait`** keeps its limits of honesty on these seeds. It did not on two of 3001 to 3005 (before the last change), nor on one of 7 to 18: coverage of 94 to 96%.
- **Mild loops** are never called suspect, and one seed is just under the coverage.
- **A false broadcast** that cannot be tied to one dark track is shown, with an ellipse that reaches the candidates, and counts as a double.
- **Small clock offsets** on cameras move a track by less than its error. Plain intersection passes `wrong-clock` too, so that scenario shows little.

## Offline speed

`coastpic fuse` on 130 s of the full coast, seeds 101 to 103, reading and writing files on disk. The machine had 32 AMD EPYC threads and ran nothing else of ours, though its host had other tenants.
`baseline`, which has no audit, `e841624` and `9d9355e` ran in turn. The figures are thousands of reports per core-second, and the target is 300.

| | `baseline` | `e841624` | now |
| --- | --- | --- | --- |
| binary, one thread | | | 362, 346, 321 |
| binary, four threads | **205, 176, 201** | **240, 255, 242** | 325, 319, 303 |
| binary, all 32 allowed, of which it now takes six | **130, 131, 144** | **142, 143, 145** | **256, 263, 227** |
| the same: elapsed, s | 17.3, 11.6, 9.9 | 12.3, 12.1, 11.5 | 11.8, 11.5, 12.9 |
| JSON Lines in and out, four threads | | **160, 157, 188** | **245, 238, 174** |
| JSON Lines, all 32 allowed | | | **204, 211, 181** |
| peak memory, MiB (the limit is 1,024) | **1,670 to 1,930** | 904 to 932 | 868 to 917 |

**The target is met in binary on up to four threads, narrowly. It is missed by 12 to 24% with the default threads, and by 18 to 42% in JSON.** In one pair of the JSON runs the new code was the slower; all of its runs on that seed were
slow, and we suspect the host. An earlier run of much the same code as `e841624` gave 206 to 227 on four threads, so machines of this kind differ by 15%. [speed-offline.md](speed-offline.md) has what was gained, and why more threads make each dearer.

Stone Soup, with a spatial pre-gate, fused 480 to 502 reports a core-second where we fused 242,000 to 271,000 of the same 81,729: **539, 509 and 504 times**, against a target of 200. The three ran at once, on a core each.
Do not read that as a gain on the 207 to 223 that we measured before: Stone Soup was a third slower on this machine, and so short a recording gains most from the pictures that `fuse` now skips.

## The live coast on one machine

`887e09f` and `baseline` ran in turn on seeds 9601 to 9603, for 30 s after 15 s of warm-up. The machine had 32 AMD EPYC threads and ran nothing else of ours. Each node was pinned to four, and they shared
a disk and spoke over loopback. Each cell has the three seeds in order, with the busiest node for cores and memory. These runs were not scored.

| | limit | binary clients | JSON both ways | late links, and revisions |
| --- | --- | --- | --- | --- |
| picture p99, ms | 500 | 189, 149, 203 | 326, 319, 342 | 177, 199, 224 |
| the same for `baseline` | | **558, 522, 633** | **777, 665, 581** | **589, 574, 654** |
| acknowledgement p99, ms | 100 | 49, 49, 40 | **103,** 94, 96 | 68, 58, 77 |
| cores | 2 | 1.53, 1.49, 1.51 | **2.01,** 1.87, 1.87 | **2.12,** 1.84, **2.23** |
| peak MiB | 2,048 | 1,688, 1,664, 1,659 | 1,675, 1,683, 1,669 | 1,633, 1,665, 1,644 |
| latest revision, ms | 2,000 | | | 1,900, 1,782, **2,099** |

**Binary clients met every limit. JSON missed two on one seed, narrowly, and late links missed on two seeds.** None of our runs missed a picture, answered `retry` or sent a version back, and every final came within 10.8 s.
[speed-results.md](speed-results.md#on-one-machine) has every figure of both versions, earlier and longer runs, and separate machines.

After the new schedule of revisions and the settlement of finals, `b1ce4d7` and `5c0c82f` ran in turn in the same way, with late links and ten readers of every revision (seeds 9801 to 9803).

| | limit | `b1ce4d7` | `5c0c82f` |
| --- | --- | --- | --- |
| picture p99, ms | 500 | 222, 204, 183 | 176, 193, 165 |
| latest revision, ms | 2,000 | 1,914, 1,883, 1,890 | 1,313, 1,275, 1,258 |
| final, median and latest, ms | 12,000 | 10,555 to 10,561; 10,738 | 10,601 to 10,617; 10,752 |
| acknowledgement p99, ms | 100 | **108,** 67, 72 | 65, 60, 55 |
| cores | 2 | **2.21, 2.20, 2.18** | 1.99, **2.23, 2.01** |
| peak MiB | 2,048 | 1,630, 1,637, 1,637 | 1,691, 1,677, 1,690 |

So settling costs a final about 50 ms. The offline figures above are older: three pairs on a busy machine had `fuse` take up to 6% more processor time with the settlement, before a small saving in it.

### `make bench`, whole

It ran once from a fresh copy of `887e09f`, with `BENCH_FLAGS="--repeats 1 --seconds 20"`, and ended after 11 minutes with its table, both plots and these headlines. Stone Soup took over eight of them.
We have not run it at its full length, or with `AGAINST`.

| seed 1439516 | measured | limit |
| --- | --- | --- |
| error on dark vessels in the strait ÷ the oracle's | **0.932, with five of the scorer's limits missed** | 0.92, none |
| picture p99 | 149 ms, on 1.58 cores and 1,614 MiB | 500 ms |
| times as fast as Stone Soup | 406, 546 and 404, the first beside other work | 200 |
| offline, reports per core-second | **248,000** | 300,000 |
| core-µs a report, in a strait of 1,000, 3,000, 5,000 and 10,000 | 4.29, 4.34, 4.46, 5.78 | |

That error is worse than on any seed of `coast` above. So short a run is mostly its start, when the picture is at its worst, but we did not run this seed for longer to see whether that is the cause.

## An hour at full load

`coastpic bench --seconds 3615 --cores-per-node 4 --retention 5m` at `887e09f`, seed 9301: three nodes on one Intel machine, 121,000 reports a second and 400 consoles, with no fault.
Other work had the machine's other half. It was not scored.

| minutes | largest node's mean memory, MiB | its peak | log on disk, MiB | picture p99, ms | acknowledgement p99, ms |
| --- | --- | --- | --- | --- | --- |
| 0–5 | 1,651 | 1,748 | 507 | 158 | 43 |
| 25–30 | 1,684 | 1,773 | 511 | 171 | 46 |
| 55–60 | 1,700 | 1,765 | 514 | 152 | 42 |
| the whole hour | | 1,790 | 516 | 165 | 45 |

Memory is flat and the log bounded. Of 1.44 million pictures none was missed, and the latest took 241 ms. Of 434 million reports none was answered `retry`. A node used 1.27 to 1.31 cores.
At `5c0c82f`, with the settlement of finals, the hour (seed 1, with fault runs on the machine's other half) read 186 and 51 ms, on 1.35 to 1.41 cores. Memory peaked at 1,806 MiB and grew by 3% from the first third to the last, the log peaked at 534 MiB, and nothing was missed.
The same hour at `446813c` read 225 and 66 ms, on 1.53 to 1.58 cores.

**That holds only while a node has cores to spare.** Short of them, nodes have reached 2.9 GiB ([short-of-cores.md](superseded/short-of-cores.md)), and 3.4 GiB under faults. Before that work one grew to 12.6 GiB. An earlier hour, on a machine that was overloaded
again and again, reached 9 GiB and missed 7% of its pictures.
