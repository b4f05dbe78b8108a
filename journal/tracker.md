# The tracker, rebuilt

**Outcome.** `tracking` is now a row of stages that one function shows, run by a live memory and a final one. It replaced the old tracker in commit 2cf63dd;
that one's last commit is 85ac058. [Association](association.md), [existence](existence.md) and [the weights](superseded/budget.md) have their own entries. This one has the shape, the ids, and the results.

## The problem
The old tracker was accurate on its own simulator and wrong on anything else: see [what the averages hid](what-averages-hid.md). Each revision associated afresh from a
memory 11 s old, and each fault had its own special case, in one object with 84 methods.

## Guests: one mechanism for five
A source that drifts, a tracker's double, the second end of a hull, a stale fix and an operator's merge were five problems. Each is now a group of its own, which
association treats like any other, and which a later stage makes the **guest** of a vessel: listed with it at weight 0, and not shown. Association
needs no notion of a stray source, and a guest that turns out to be a vessel is simply shown.

## Ids
A group keeps its id for as long as it lives. The live memory takes the final's id for the vessel that held the same reports 11 s before.

- **Only strands that have stayed may vote.** At first all did, so a strand that we had rightly moved brought its old vessel's id along. Late changes in revision 0 fell from 1.7 an
  hour to 1.2 on `strait+labels+makes`, and from 2.2 to 1.6 on `foreign-few`.
- **The first seconds cannot be made right.** The final may depend only on the set of reports, and the set does not say which site was slow. So whichever strand founds the id,
  it is sometimes one that the live memory has not heard. Choosing it by hash would change about one dark vessel's id in eight after every cold start; choosing the first
  site's changes none, or all of that site's. The mean is the same. We take the first site's, since an administrator can then list quick sites first. In a
  run of two minutes one such change counts as 30 an hour, so short runs miss the limit of 2 on some seeds.
- An id from the vessel's place would not depend on who was heard. We reckoned that it would still differ for one vessel in ten to twenty, at the edges of its squares, and did not build it.

## A report counted twice
A revision in between looks up each strand's earlier report by the label that the strand then had. A strand remembers only its last change of label, so after two quick changes
two strands could claim one report. The scorer reads only revision 0 and the final, and saw nothing; the live cluster's checker found it within minutes. Each such report now has one
owner (`holders.go`), and a test shuffles labels and arrivals at random.

The checker found a second fault in outages. A coasting track listed all its ended strands, even one whose label had since gone to another vessel. The scorer excuses coasting tracks, and so had passed it.

## A turn between two fixes
A generator written from the contract alone had fast craft with class B transponders, which send every 30 s. With receivers only, one that turned between two fixes came out
270 m and 16 m/s from its prediction, beyond its label's gate, and got a new id with no former one listed: 4 times in 4 minutes among 200 vessels, where 901194a had none.
A fix with the same label and MMSI now continues its strand if turning about could have put it there (`hasTurned`). That gave none, and left the three AIS recordings' scores as they were.

## Results
Commit 72118ce, on seeds 7001 to 7005, which nothing had been tuned on. Each cell is the worst seed's, with commit 901194a's in brackets; bold misses its limit.
Errors and areas are over the oracle's, "dark" means dark vessels in the strait, and ids are changes a vessel-hour. These are the scenarios of points; hulls and wrong sites have their own entries.

**Revision 0**

| scenario | ANEES | gross | dark error | dark area | area | missed % | doubled % | false % | wrong MMSI % | disputed % | ids | late ids |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `strait` | 0.34 (0.37) | 0 (0) | **0.83** (0.86) | 1.17 (1.14) | 1.14 (1.14) | 0.10 (0.12) | 0.12 (0.18) | 0.01 (0.04) | 0.09 (0.17) | 0.09 (0.14) | 1.9 (1.8) | **0.6** (1.2) |
| `strait+labels+makes` | 0.57 (0.58) | 0 (6) | **0.89** (1.01) | **1.80** (1.79) | **1.33** (1.47) | 0.26 (0.76) | **0.43** (1.47) | 0.11 (0.50) | 0.15 (3.29) | 0.09 (2.12) | **4.0** (21.9) | **2.2** (13.5) |
| `coast` | 0.37 (0.40) | 0 (10) | **0.85** (0.88) | 1.17 (1.14) | 1.14 (1.15) | 0.11 (0.11) | 0.16 (0.21) | 0.04 (0.22) | 0.05 (0.11) | 0.09 (0.33) | **2.7** (3.2) | **0.9** (0.9) |
| `bay` | 0.36 (0.39) | 0 (0) | 0.78 (0.82) | 1.18 (1.15) | 1.15 (1.15) | 0.22 (0.18) | **0.24** (0.19) | 0.06 (0.33) | 0.17 (0.25) | 0.14 (0.20) | 0.8 (2.0) | **0.6** (0.8) |
| `bay+labels+makes+long` | 0.50 (0.51) | 0 (20) | **0.85** (0.94) | **1.28** (1.26) | 1.16 (1.33) | 0.18 (0.53) | **0.23** (0.69) | 0.24 (4.22) | 0.06 (3.40) | 0.09 (2.93) | **3.4** (7.0) | **0.6** (5.3) |
| `echo` | 0.37 (0.40) | 0 (0) | **0.82** (0.85) | **1.20** (1.17) | 1.18 (1.16) | 0.01 (0.02) | 0.07 (0.25) | **0.79** (1.04) | 0.01 (0.01) | 0.19 (0.24) | **22.9** (22.5) | **1.4** (1.4) |
| `antimeridian` | 0.40 (0.42) | 0 (0) | **0.91** (0.94) | 1.18 (1.14) | 1.15 (1.15) | 0.15 (0.14) | 0.17 (0.17) | 0.04 (0.17) | **0.30** (0.37) | 0.04 (0.16) | 1.6 (1.6) | **1.1** (1.4) |
| `patchy` | 0.58 (0.52) | 0 (0) | **1.00** (1.02) | 1.13 (1.13) | **1.65** (4.63) | **1.05** (3.50) | **0.21** (0.44) | **1.20** (0.42) | 0.04 (2.14) | **1.50** (16.51) | **2.8** (8.8) | **2.5** (7.6) |
| `foreign-trackers` | 0.50 (0.51) | 0 (0) | **0.88** (0.92) | 1.17 (1.14) | **1.25** (1.24) | 0.30 (0.13) | **0.36** (0.30) | 0.19 (2.63) | **0.42** (0.21) | 0.22 (0.78) | **8.8** (9.4) | **2.0** (0.6) |
| `foreign-few` | 0.62 (0.60) | 0 (0) | **0.96** (0.97) | 1.08 (1.09) | 1.04 (1.40) | 0.48 (0.63) | **0.47** (0.60) | **0.91** (1.00) | **0.31** (0.62) | 0.10 (2.92) | **8.1** (13.3) | **7.8** (12.4) |
| `foreign-motion` | 0.51 (0.52) | 0 (0) | **0.90** (0.90) | 1.18 (1.15) | 1.16 (1.15) | 0.03 (0.04) | 0.07 (0.06) | 0.05 (0.32) | 0.00 (0.02) | 0.26 (0.86) | 0.1 (1.5) | 0.1 (0.2) |
| `foreign-vague` | 0.68 (0.72) | **1** (0) | **1.00** (1.30) | **1.48** (1.44) | **1.21** (1.24) | **0.85** (0.68) | **4.31** (5.08) | 0.08 (0.56) | 0.14 (0.16) | 0.27 (0.74) | **17.8** (16.5) | **12.5** (8.9) |
| `foreign-dense` | 0.69 (0.83) | **10** (41) | **1.01** (1.44) | 1.20 (1.15) | **1.49** (1.14) | **0.64** (0.77) | **3.68** (4.48) | 0.04 (0.12) | **0.44** (1.20) | 0.15 (1.32) | **29.4** (20.9) | **9.7** (6.5) |

**The final**

| scenario | ANEES | gross | dark error | dark area | area | missed % | doubled % | false % | wrong MMSI % | disputed % | ids | late ids |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `strait` | 0.34 (0.36) | 0 (0) | **0.81** (0.85) | 1.18 (1.14) | 1.14 (1.14) | 0.09 (0.09) | 0.12 (0.12) | 0.01 (0.04) | 0.09 (0.16) | 0.08 (0.07) | 0.8 (0.6) | **0.8** (0.6) |
| `strait+labels+makes` | 0.59 (0.59) | 0 (6) | **0.90** (0.97) | **1.95** (1.93) | **1.37** (1.55) | 0.26 (0.40) | **0.46** (1.15) | 0.12 (0.45) | 0.18 (3.21) | 0.14 (2.58) | 1.7 (3.3) | **1.4** (2.8) |
| `coast` | 0.34 (0.37) | 0 (4) | 0.79 (0.83) | 1.17 (1.14) | 1.15 (1.16) | 0.11 (0.08) | 0.15 (0.16) | 0.04 (0.14) | 0.07 (0.10) | 0.08 (0.28) | 0.8 (0.8) | **0.7** (0.8) |
| `bay` | 0.31 (0.34) | 0 (0) | 0.78 (0.82) | 1.18 (1.15) | 1.15 (1.15) | 0.20 (0.12) | **0.22** (0.14) | 0.07 (0.22) | 0.17 (0.27) | 0.12 (0.14) | 0.7 (0.7) | **0.7** (0.7) |
| `bay+labels+makes+long` | 0.47 (0.48) | 0 (20) | 0.80 (0.85) | **1.32** (1.29) | 1.18 (1.36) | 0.16 (0.38) | 0.19 (0.48) | 0.29 (3.77) | 0.14 (2.93) | 0.10 (2.74) | 0.5 (1.7) | **0.5** (1.6) |
| `echo` | 0.35 (0.37) | 0 (0) | 0.80 (0.84) | 1.19 (1.17) | 1.18 (1.16) | 0.02 (0.00) | 0.04 (0.22) | **0.39** (1.14) | 0.02 (0.00) | 0.07 (0.00) | 1.4 (1.4) | **1.4** (1.4) |
| `antimeridian` | 0.34 (0.37) | 0 (0) | **0.84** (0.87) | 1.19 (1.15) | 1.16 (1.15) | 0.14 (0.11) | 0.18 (0.15) | 0.04 (0.13) | **0.30** (0.36) | 0.04 (0.06) | 0.8 (1.4) | **0.8** (1.3) |
| `patchy` | 0.59 (0.54) | 0 (0) | **0.99** (0.98) | 1.13 (1.13) | **1.59** (4.95) | **1.08** (3.55) | **0.20** (0.30) | **1.20** (0.23) | 0.03 (2.13) | **1.43** (17.08) | 1.8 (3.4) | **1.7** (3.3) |
| `foreign-trackers` | 0.50 (0.49) | 0 (0) | **0.86** (0.89) | 1.18 (1.14) | **1.23** (1.26) | 0.25 (0.10) | **0.30** (0.27) | 0.27 (2.80) | **0.38** (0.19) | 0.23 (0.69) | 1.4 (0.5) | **1.2** (0.5) |
| `foreign-few` | 0.60 (0.57) | 0 (0) | **0.99** (0.99) | 1.05 (1.06) | 1.05 (1.25) | **0.53** (0.38) | **0.50** (0.40) | **0.94** (0.96) | 0.10 (0.51) | 0.18 (1.55) | **7.0** (10.2) | **6.5** (9.9) |
| `foreign-motion` | 0.43 (0.46) | 0 (0) | **0.88** (0.90) | 1.19 (1.15) | 1.16 (1.15) | 0.04 (0.04) | 0.08 (0.05) | 0.06 (0.28) | 0.02 (0.03) | 0.18 (0.40) | 0.0 (0.1) | 0.0 (0.1) |
| `foreign-vague` | 0.66 (0.74) | 0 (0) | **1.10** (1.56) | **1.35** (1.47) | 1.18 (1.22) | **0.69** (0.57) | **4.15** (5.21) | 0.08 (0.44) | 0.08 (0.13) | 0.20 (0.36) | **7.0** (6.8) | **6.1** (5.3) |
| `foreign-dense` | 0.77 (0.89) | **16** (46) | **1.10** (1.17) | **1.29** (1.15) | **1.62** (1.15) | **0.57** (0.50) | **4.15** (4.01) | 0.04 (0.11) | **2.00** (1.15) | 0.28 (0.74) | **10.1** (4.0) | **5.3** (2.9) |

The headline, dark vessels' error in `strait` in revision 0, is 0.797 in the mean of the five seeds (0.833 before), at 1.16 times the area. Two of them are over 0.80.

**What got worse, and what it bought.**
- Dark vessels' area is 2 to 4% larger, which bought their accuracy.
- `patchy` shows three times as many false tracks, because a lone track is now shown at once where nobody else is known to see. It misses a third as many vessels.
- `bay` and `foreign-trackers` miss and double a little more, and `foreign-trackers` changes more ids. Those that we looked at were moored pairs. The old tracker kept evidence for every link, which suits
  trustworthy labels; this one looks again every few seconds, which is what makes it several times better when they are not.
- `foreign-dense` has fewer gross errors and a better error, but more changes of id, and on some seeds a much larger area. That bought nothing.
  We then found the area's cause on seeds 2 and 3: tracks that had slipped onto a neighbour were taken as evidence that hulls show on this coast, which widened the gates to more neighbours.
  Going by each ship's middle radar, and not the mean, took revision 0's area there from about 1.4 to 1.16. The tables are from before that.

**What is missed.** Late changes of id are over their limit nearly everywhere. Where vessels lie closer than the sites resolve, the sites' own trackers pass from one to the other, and the picture follows.
`existence` is up to 0.65 from the share that is real, in its worst band, where clutter lasts.

## Cost
One second of the full coast, on one core of a machine that was fully busy: 160 ms for the live step, 200 ms for the final's, 75 ms to draw either, and 125 ms to redraw an earlier second.
A memory is 13 MB as bytes. We had aimed at 150 ms, and offline fusion costs about half as much again as it did. Most of it is waiting for memory: a site's strands lie together, and a vessel's do not.

A later pass (86ea20e, c4fa66c, 83553ba, 5418792) took off 8%, and changed no byte of the pictures of `coast`, `bay+real` or `attack-all`. Fusing 30 s of the coast went from 26.1 and 25.2 core-seconds to 24.2 and 23.0,
with the two programs side by side on a busy machine. Drawing is about 20% faster, the steps about 5%, and redrawing no faster. A live step allocates 32 MB, down from 40, and the final's 43, down from 50.
- **What helped:** reading ahead for 16 vessels or 32 strands in one short loop (`fetch`), so that the waits overlap; one list of vessels through a step, in place of two; growing a scene without copying the old one;
  sorting ids in place of whole listings; and leaving a crowd's count as soon as it is a crowd.
- **What did not:** reading ahead in the reports of a redraw, since each must be searched for first; reading ahead in `followOffsets`; and more huge pages, which the heap already has. A quick test of distance in `appendNear` saved under 0.5%, and was left out.
- **What is left** is flat: no function has more than about 2% of the time to itself. A large gain has to change the output, by auditing fewer sites each second, or by fewer rounds for the weights.
