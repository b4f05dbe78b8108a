# Results of the first round

Commit `51fc363`, seeds 2001 to 2005, by `coastpic score --scenario NAME --seeds …` (`make trial` runs most of them).
**Each cell is the worst of the five seeds.** Bold is a miss, with the number of seeds that missed. [docs/scoring.md](../docs/scoring.md) defines each measure.

No constant was tuned on these seeds. They were run three times, with two small changes of rule between, one of them prompted by what
`wrong-identity` showed. Seeds 1001 to 1005 were meant for this, and were given up when one of them was used to find a bug.

## Honest sites

Revision 0:

| scenario | ANEES | 4-D | worst stratum | in the 99% ellipse, % | area ÷ oracle's | RMSE ÷ oracle's | the same, dark in the strait | missed, % | doubled, % | false, % | id changes an hour | below the floor | ids twice |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| *limit* | 1.0 | 1.0 | 1.1 | 98.5 | 1.2 | 1.0 | 0.92 | 0.5 | 0.2 | 1 | 1 | 0 | 0 |
| `echo` | 0.37 | 0.32 | 0.57 | 99.95 | 1.16 | 0.86 | 0.86 | 0.33 | **0.35** (1) | **1.32** (2) | **3.21** (4) | 0 | 0 |
| `strait` | 0.41 | 0.34 | 0.57 | 99.94 | 1.15 | 0.84 | 0.84 | 0.11 | **0.22** (2) | 0.06 | **1.97** (4) | 0 | 0 |
| `solent` | 0.32 | 0.23 | 0.88 | 99.90 | 1.13 | 0.87 | **0.92** (1) | 0.41 | **0.41** (3) | **2.13** (4) | **2.75** (5) | 0 | 0 |
| `coast` | 0.39 | 0.31 | 0.53 | 99.95 | 1.14 | 0.86 | 0.87 | 0.13 | **0.20** (1) | 0.24 | **2.52** (5) | 0 | **8** (2) |
| `bay` | 0.36 | 0.29 | 0.52 | 99.97 | 1.15 | 0.83 | 0.89 | 0.08 | 0.11 | 0.39 | **2.71** (2) | 0 | 0 |
| `antimeridian` | 0.40 | 0.34 | 0.71 | 99.94 | 1.14 | 0.85 | 0.83 | 0.14 | **0.22** (1) | 0.33 | **1.38** (1) | 0 | **2** (1) |
| `strait+late` | 0.38 | 0.39 | **1.13** (1) | 99.71 | 1.13 | 0.88 | 0.86 | 0.08 | 0.19 | 0.05 | 0.78 | 0 | 0 |
| `foreign-trackers` | 0.49 | 0.41 | 0.81 | 99.73 | **1.38** (3) | 0.92 | **0.99** (1) | 0.14 | **0.57** (4) | **3.35** (5) | **4.75** (4) | 0 | 0 |
| `foreign-motion` | 0.50 | 0.52 | 0.85 | 99.87 | **1.35** (3) | 0.91 | **0.92** (1) | 0.12 | 0.04 | 0.38 | **2.00** (2) | 0 | 0 |
| `foreign-few` | 0.59 | 0.44 | 0.77 | 99.74 | 1.10 | 0.91 | **1.02** (3) | **0.69** (1) | **0.71** (5) | 0.91 | **15.05** (5) | 0 | 0 |
| `foreign-dense` | 0.98 | 0.96 | **1.11** (1) | **98.08** (1) | 1.17 | **1.12** (4) | **1.28** (5) | **0.80** (4) | **5.61** (5) | 0.14 | **30** (5) | 0 | 0 |

The final:

| scenario | ANEES | 4-D | worst stratum | in the 99% ellipse, % | area ÷ oracle's | RMSE ÷ oracle's | the same, dark in the strait | missed, % | doubled, % | false, % | id changes an hour | below the floor | ids twice |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| *limit* | 1.0 | 1.0 | 1.1 | 98.5 | 1.2 | 1.0 | 0.92 | 0.5 | 0.2 | 1 | 1 | 0 | 0 |
| `echo` | 0.36 | 0.31 | 0.54 | 99.90 | 1.15 | 0.85 | 0.84 | 0.24 | **0.25** (1) | **1.23** (2) | 0.71 | 0 | 0 |
| `strait` | 0.37 | 0.30 | 0.53 | 99.96 | 1.14 | 0.81 | 0.81 | 0.07 | 0.15 | 0.04 | 0.79 | 0 | 0 |
| `solent` | 0.31 | 0.23 | 0.71 | 99.87 | 1.15 | 0.86 | **0.92** (1) | 0.44 | **0.44** (1) | **1.79** (4) | **1.80** (2) | 0 | 0 |
| `coast` | 0.38 | 0.30 | 0.49 | 99.96 | 1.14 | 0.83 | 0.82 | 0.12 | 0.14 | 0.13 | 0.57 | 0 | **8** (1) |
| `bay` | 0.36 | 0.28 | 0.49 | 99.97 | 1.14 | 0.79 | 0.78 | 0.05 | 0.06 | 0.21 | 0.50 | 0 | 0 |
| `antimeridian` | 0.37 | 0.32 | 0.65 | 99.96 | 1.14 | 0.83 | 0.83 | 0.11 | 0.15 | 0.27 | **1.22** (1) | 0 | 0 |
| `strait+late` | 0.37 | 0.30 | 0.53 | 99.96 | 1.14 | 0.81 | 0.81 | 0.07 | 0.15 | 0.04 | 0.75 | 0 | 0 |
| `foreign-trackers` | 0.48 | 0.39 | 0.80 | 99.73 | **1.43** (4) | 0.90 | **0.94** (1) | 0.09 | **0.47** (4) | **3.09** (5) | **1.04** (1) | 0 | 0 |
| `foreign-motion` | 0.48 | 0.49 | 0.74 | 99.94 | **1.33** (3) | 0.89 | 0.87 | 0.14 | 0.03 | 0.22 | 0.33 | 0 | 0 |
| `foreign-few` | 0.58 | 0.43 | 0.74 | 99.69 | 1.06 | 0.90 | **0.97** (1) | 0.49 | **0.52** (4) | 0.91 | **12.26** (5) | 0 | 0 |
| `foreign-dense` | 0.93 | 0.89 | 1.06 | **98.34** (1) | 1.15 | 1.00 | **1.12** (5) | **0.63** (3) | **4.99** (5) | 0.12 | **5.04** (5) | 0 | 0 |

The naive product fails on every seed of the first seven scenarios, with an ANEES from 1.3 to 6.6.

**What is missed, and why**
- **Id changes in revision 0** come mostly in a run's first 12 s, when a slow site's earlier report renames a dark vessel ([association.md](association.md)).
- **Doubles** are likewise commonest in those seconds, before it is known which sites relay each other.
- **The Solent** has about 70 vessels, so one wrong track is 1.4%. In the cases that we read, the false tracks were clutter, and receivers holding a
  vessel whose recording had ended; the doubles and id changes were rafted pairs. `echo` is as small, and its false tracks are clutter.
- **An id in two regions for a few seconds** still happens on some seeds: up to 8 track-seconds in 1.4 million. Two causes are fixed
  ([bugs-found.md](bugs-found.md)); this one we have not traced. Three sources in all these runs were counted as unknown or stale, also untraced.
- **Honest sites were at some time suspect** beyond the limit of 2% in `solent` (one site of 13, on two seeds), `coast` (up to 2.9%, on two) and three of the
  `foreign-` scenarios (up to 18%). In `foreign-motion` they were receivers on weaving vessels, and inflating them is probably what costs the area.
- **`foreign-dense`,** 3,000 vessels in 30 km², defeats the sites' own trackers, and our picture there misses most limits.

## Wrong sites

From 20 s after a fault begins. `+dark` has no broadcasts. The last column of the first table is the ANEES of plain intersection with true association.

Revision 0:

| scenario | ANEES | 4-D | in the 99% ellipse, % | area ÷ informed oracle's | RMSE ÷ informed oracle's | missed, % | doubled, % | plain intersection |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| *limit* | 1.1 | 1.1 | 98 | 1.3 | 1.1 | 1 | 1 | |
| `wrong-all` | **34** (4) | **17.59** (4) | **97.23** (1) | **1.36** (1) | **3.72** (3) | 0.06 | **1.63** (5) | 3488.6–42797.7 |
| `wrong-all+dark` | 0.91 | 0.78 | 98.77 | 1.17 | 1.10 | 0.15 | 0.33 | 52.0–431.0 |
| `wrong-bearing` | 0.38 | 0.30 | 99.97 | 1.16 | 0.83 | 0.11 | 0.11 | 1.7–18.6 |
| `wrong-bearing+dark` | 0.35 | 0.29 | 99.97 | 1.16 | 0.96 | 0.05 | 0.09 | 2.8–27.0 |
| `wrong-clock` | 0.37 | 0.30 | 99.93 | 1.20 | 0.88 | 0.10 | 0.13 | 0.5–0.7 |
| `wrong-clock+dark` | 0.33 | 0.26 | 99.97 | 1.23 | 0.85 | 0.05 | 0.11 | 0.5–0.7 |
| `wrong-feed` | 0.40 | 0.33 | 99.90 | 1.17 | 0.89 | 0.01 | 0.00 | 2.0–9.5 |
| `wrong-feed+dark` | 0.37 | 0.31 | 99.89 | 1.23 | 0.91 | 0.02 | 0.01 | 2.5–13.3 |
| `wrong-frozen` | 0.38 | 0.30 | 99.97 | 1.15 | 0.85 | 0.38 | 0.11 | 29.4–885.2 |
| `wrong-frozen+dark` | 0.33 | 0.27 | 99.97 | 1.13 | 0.85 | 0.06 | 0.13 | 61.1–994.5 |
| `wrong-identity` | **37** (1) | **18.59** (1) | 99.92 | 1.15 | **2.27** (3) | 0.08 | **1.54** (3) | 113.2–272.2 |
| `wrong-range` | 0.44 | 0.36 | 99.96 | 1.16 | 0.84 | 0.09 | 0.13 | 11.1–163.4 |
| `wrong-range+dark` | 0.36 | 0.32 | 99.96 | 1.16 | 0.86 | 0.05 | 0.09 | 20.3–256.7 |
| `wrong-relay` | 0.40 | 0.32 | 99.67 | 1.15 | 0.84 | 0.09 | 0.11 | 104.8–561.8 |
| `wrong-relay+dark` | 0.34 | 0.27 | 99.89 | 1.13 | 0.95 | 0.09 | 0.11 | 76.2–472.2 |
| `wrong-relay-mild` | 0.86 | 0.96 | **97.79** (1) | 0.58 | 0.94 | 0.23 | 0.47 | 0.9–1.2 |
| `wrong-relay-spells` | 0.42 | 0.33 | 99.52 | 1.18 | 0.82 | 0.04 | 0.04 | 57.8–341.1 |
| `wrong-strait` | **2.00** (2) | **1.42** (1) | **88.42** (4) | **1.38** (1) | 1.05 | 0.14 | 0.31 | 14.8–105.9 |
| `wrong-understated` | 0.38 | 0.30 | 99.97 | 1.21 | 0.86 | 0.09 | 0.10 | 1.8–34.7 |
| `wrong-understated+dark` | 0.33 | 0.27 | 99.97 | 1.23 | 0.86 | 0.06 | 0.11 | 0.9–34.9 |

The final:

| scenario | ANEES | 4-D | in the 99% ellipse, % | area ÷ informed oracle's | RMSE ÷ informed oracle's | missed, % | doubled, % | wrong site-seconds suspect, % | honest sites ever suspect, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| *limit* | 1.1 | 1.1 | 98 | 1.3 | 1.1 | 1 | 1 | 95 | 2 |
| `wrong-all` | **31** (4) | **15.71** (4) | 98.65 | **1.43** (1) | **4.14** (2) | 0.04 | **1.48** (5) | **93.91** (1) | 0.00 |
| `wrong-all+dark` | 0.33 | 0.27 | 99.94 | 1.21 | 0.97 | 0.07 | 0.09 | 99.11 | 0.00 |
| `wrong-bearing` | 0.36 | 0.28 | 99.97 | 1.15 | 0.80 | 0.09 | 0.09 | 100.00 | 0.00 |
| `wrong-bearing+dark` | 0.30 | 0.25 | 99.98 | 1.16 | 0.81 | 0.03 | 0.03 | 100.00 | 0.00 |
| `wrong-clock` | 0.36 | 0.28 | 99.97 | 1.26 | 0.82 | 0.06 | 0.08 | **94.64** (1) | 0.00 |
| `wrong-clock+dark` | 0.30 | 0.25 | 99.98 | **1.41** (1) | 0.81 | 0.03 | 0.04 | **87.10** (1) | 0.00 |
| `wrong-feed` | 0.37 | 0.32 | 99.96 | 1.15 | 0.85 | 0.00 | 0.00 | 100.00 | 0.00 |
| `wrong-feed+dark` | 0.41 | 0.34 | 99.93 | 1.18 | 0.88 | 0.00 | 0.00 | 100.00 | 0.00 |
| `wrong-frozen` | 0.36 | 0.28 | 99.97 | 1.14 | 0.80 | 0.36 | 0.06 | 100.00 | 0.00 |
| `wrong-frozen+dark` | 0.32 | 0.26 | 99.98 | 1.14 | 0.81 | 0.05 | 0.07 | 100.00 | 0.00 |
| `wrong-identity` | **37** (1) | **18.47** (1) | 99.93 | 1.14 | **2.28** (2) | 0.05 | **1.42** (2) | – | 0.00 |
| `wrong-range` | 0.36 | 0.28 | 99.97 | 1.15 | 0.80 | 0.05 | 0.07 | 100.00 | 0.00 |
| `wrong-range+dark` | 0.31 | 0.25 | 99.98 | 1.16 | 0.80 | 0.04 | 0.03 | 100.00 | 0.00 |
| `wrong-relay` | 0.35 | 0.28 | 99.97 | 1.17 | 0.80 | 0.04 | 0.04 | 100.00 | 0.00 |
| `wrong-relay+dark` | 0.31 | 0.26 | 99.97 | 1.14 | 1.00 | 0.04 | 0.04 | 100.00 | 0.00 |
| `wrong-relay-mild` | 0.83 | 1.07 | **97.88** (1) | 0.64 | 0.99 | 0.17 | 0.38 | **0.00** (5) | 0.00 |
| `wrong-relay-spells` | 0.35 | 0.28 | 99.86 | 1.17 | 0.76 | 0.02 | 0.02 | 96.67 | 0.00 |
| `wrong-strait` | **1.35** (1) | 1.03 | **91.86** (1) | **1.41** (1) | 0.92 | 0.10 | 0.16 | **91.56** (3) | 0.00 |
| `wrong-understated` | 0.36 | 0.29 | 99.97 | 1.19 | 0.84 | 0.05 | 0.05 | 100.00 | 0.00 |
| `wrong-understated+dark` | 0.32 | 0.26 | 99.98 | 1.23 | 0.84 | 0.05 | 0.05 | 100.00 | 0.00 |

**What is missed, and why**
- **Spoofing** (`wrong-identity`, and `wrong-all`, which without broadcasts meets every limit). A false broadcast that cannot be tied to one dark track
  is shown and counts as a double. While it escapes the flag, its error of a kilometre outweighs all others in the mean, so ANEES is far out while 99.9% of truths are still inside.
- **A loop that is wrong by only a few metres** (`wrong-strait`, `wrong-relay-mild`) is caught late or never, and **the picture is overconfident meanwhile.**
  This is the most serious miss; [audit.md](audit.md) has what was tried.
- **Small clock offsets** on cameras move a track by less than its error. Plain intersection passes `wrong-clock` too, so that scenario shows little.

## Offline speed

`coastpic fuse` on 130 s of the full coast in binary, seed 41, four threads of a machine that ran nothing else, in turn with `baseline`.

| | reports per core-second, three runs | peak memory, MiB |
| --- | --- | --- |
| *limit* | 300,000 | 1,024 |
| `baseline` | 197,000, 196,000, 235,000 | 1,719 to 1,739 |
| now | **197,000, 171,000, 208,000** | **1,133 to 1,167** |

Both limits are missed. `baseline` has no audit; with it the cost is 9% higher in the mean of these runs, within the quarter allowed, though the runs differ by more than that.
Straits of 1,000, 3,000 and 10,000 vessels gave medians of 169,000, 179,000 and 137,000 over 35 s, so the cost grows a little faster than the vessels.

The profile is flat: no function has a tenth. A coast that fits in the cache (`bay`) ran at 339,000 on one thread, so we take memory to be the bound. Laying sources
out vessel by vessel, keeping reports free of pointers, and reviewing links every third second paid for the audit and no more. Huge pages saved about 6% of user time and lost it again in the kernel.

Stone Soup, with a spatial pre-gate, fused 712 reports a core-second where we fused 115,000 of the same 81,729: **161 times**, against a target of 200. That was one
run on a busy machine, and so short that our start-up counts. An earlier one, before the audit, gave 223 to 243.

## An hour at full load

Three nodes of four cores on one machine, the full coast and 400 consoles, with history kept for 15 minutes. The commit is `6729ebf`, from before the log's
records were packed. **The machine was not quiet:** fault runs shared its cores and its disk, so this is an hour of repeated overload and not a clean soak.

| minutes | a node's memory, MiB: median | greatest | log on disk, MB: greatest | history, MB | the machine's greatest load average |
| --- | --- | --- | --- | --- | --- |
| 0–10 | 2,233 | 2,582 | 658 | 1,999 | 766 |
| 10–20 | 2,464 | 3,425 | 828 | 5,204 | 297 |
| 20–30 | 2,580 | 5,182 | 1,015 | 6,375 | 347 |
| 30–40 | 2,569 | 9,086 | 1,071 | 6,174 | 279 |
| 40–50 | 2,385 | 2,640 | 593 | 6,162 | 116 |
| 50–60 | 2,334 | 2,479 | 605 | 6,331 | 74 |

Memory did not grow with time, and the log and the history stayed bounded. But memory is **over 2 GiB throughout, and reached 9 GiB under overload.**
7% of pictures were missed and 12% of scans went unanswered. The cluster came back by itself each time, and no version went back. The run must be repeated on a quiet machine.
