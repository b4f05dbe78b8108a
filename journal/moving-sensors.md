# Sensors that move

**Outcome.** A patrol's radar is a site like another, with its platform's errors added to each report at the gateway. The log and history have no new format.
At 25 knots through shore cover, 99.99% are inside, at most 0.2% are doubled, and no site is suspect. **One target is met only on average:** the mean ellipse is no wider, but one in a hundred is wider by 5 to 21% or more.

## The problem

The agent refused a radar that moved, since it measured from `--antenna`. The tracker read a mast from the coast file for silence, offsets, reflections and tolerances.
A platform's error of place or heading is common to the scan, so the radar's own filter averages its covariance down without it.

## Where is the error added?

| design | why not |
| --- | --- |
| the origin goes into the log, history, batches and checkpoints, and the tracker widens | four formats change, and every report of every coast pays for a test. Its one gain is a true mast for reflections and for `bound_m` |
| the agent widens | a program that follows the contract and sends only `origin` would be overconfident |
| **the gateway widens, and the tracker is told only that the site moves** | chosen. History then has no track of the platform, and exports have the widened covariance |

The first two were reasoned about, and not built. The agent does not follow own-ship sentences unless it is told to: a spoofed receiver beside a shore radar would move that radar's whole picture.
A fixed site that sends a far origin is called suspect and not refused, since a refusal would hide its vessels.

## Figures

`patrolled` has errors of 15 m and 0.5°, which wander in 30 s and go into the detections before the radar's tracker. Revision 0, 300 s, seeds 1 to 4.

| | inside | doubled | RMSE, m | runs with an honest site suspect |
| --- | --- | --- | --- | --- |
| `small` | 99.99 to 100% | 0.01 to 0.11% | 4.02 to 4.22 | 0 |
| `small+patrolled` | 99.99 to 100% | 0.01 to 0.20% | 3.91 to 4.17 | 0 |
| `borders`, of three sectors | 99.99 to 100% | 0.02 to 0.05% | 4.19 to 4.50 | 0 |
| `borders+patrolled` | 99.99 to 100% | 0.02 to 0.05% | 4.15 to 4.44 | 0 |
| `small+hulls` | 99.89 to 99.97% | 0.64 to 1.43% | 23 to 31 | 0 |
| `small+hulls+patrolled`¹ | 99.91 to 99.98% | 0.54 to 1.23% | 25 to 33 | 0 |
| `slow-area-spoof` | 99.66 to 99.94% | 0.31 to 0.92% | 10 to 12 | the spoofed receivers, and once a camera |
| the same, with a patrol that is spoofed too¹ | 99.78 to 99.97% | 0.45 to 1.78% | 13 to 19 | those, and the patrol |

¹ Before the last two changes below. Among hulls, false tracks rise from 1.7–3.1% to 2.1–3.4%.

| change | its own effect |
| --- | --- |
| adding the origin's errors | a lone patrol with 2° of heading error: 100% inside in eight runs, against 68 to 99% without |
| suspect only from an inflation of 10, and not 3 | the honest patrol was suspect for 6 to 14 s in three runs of four, and now in none. One error is shared by all its samples, so two sigmas pass for a fault |
| its echo is a spare beside a sharper mast's | the 95th percentile of an ellipse's growth fell from 1.04–1.08 to 1.01–1.08. The mean hardly moved |
| leaving it out of a hull's scatter | nothing, so it was dropped |

**Is any ellipse wider for it?** Each track was paired with itself in the same run without the patrol. With 70 vessels and six seeds, the geometric mean of the ratio of areas was 0.969 to 1.000, the 95th percentile 1.00 to 1.07, and the 99th 1.05 to 1.21.
That leaves out the first 20 s, as the test does. With them the mean was 0.971 to 1.013: when all sites start together, the patrol's new tracks delay the ruling out of hulls. Among hulls the mean was 0.90 to 0.99¹, with tails of several times either way.

`moving-radar` on three nodes stayed within 3 to 6 m of its place, under one id, where it had been 526 m out.
