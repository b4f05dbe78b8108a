# Accuracy of the second version

**Outcome.** On the worst seed of every scenario but one, revision 0's ANEES is at most 0.75, where the first version's reached 113. The scorer's limits on real recordings are met.
**The exception is `wrong-strait`:** on 7 seeds of 32, fewer than 98.5% of vessels are inside their ellipse, and on the worst only 94.7%. That is not traced.
**Many limits on doubles, misses and changes of id are not,** and a few gross errors remain: under attack, beside a frozen radar, and one in the harbour.

These are the runs of `make trial` on commit ac3f3de, with seeds from 8001. Nothing was tuned on them, and no rule changed after they were seen.
[An earlier table](superseded/accuracy-at-14851ed.md) is of other seeds. Each cell is revision 0 on the worst seed, with commit 901194a's in brackets. Bold misses a limit; not every scenario is held to every limit.
[The guide to scoring](../internal/trial/score/README.md) defines the measures. *Area* and *dark error* (dark vessels in the strait) are ratios to the oracle's. *Ids* are changes a vessel-hour, and *late ids* those after a track's first 15 s.

| scenario | seeds | ANEES | inside | gross | area | dark error | missed | doubled | false | wrong MMSI | ids | late ids | ANEES, final | other limits missed in revision 0 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `antimeridian` | 5 | 0.38 (0.40) | 99.96% (99.96%) | 0 (0) | 1.14 (1.17) | **0.81** (0.84) | 0.08% (0.21%) | 0.08% (0.23%) | 0.03% (0.18%) | 0.05% (0.08%) | **3.09** (2.91) | 0.31 (0.77) | 0.35 (0.37) |  |
| `attack-all` | 5 | 0.72 (9.04) | 99.45% (87.23%) | 15 (624) | 1.54 (3.49) | 1.75 (2.03) | **1.02%** (1.15%) | 1.52% (14.63%) | 1.19% (7.28%) | 0.37% (1.97%) | 2.53 (9.81) | 1.63 (6.95) | 1.92 (10.81) | pulled: neither refused nor flagged 8.25%; ghosts shown unflagged 50.00% |
| `attack-pair` | 5 | 0.55 (113) | 98.17% (35.33%) | 0 (0) | 175 (2.49) | 6.41 (15.54) | **2.86%** (1.74%) | 0.09% (0.07%) | 0.40% (0.21%) | 0.00% (0.00%) | 8.69 (4.14) | 8.69 (4.14) | 0.16 (118) |  |
| `autoferry` | 5 | 0.75 (1.43) |  |  |  |  | 0.58% (3.80%) | 0.44% (13.45%) |  |  | 1 (10) |  | 0.77 (1.46) |  |
| `bay` | 5 | 0.32 (0.35) | 99.98% (99.97%) | 0 (0) | 1.15 (1.14) | 0.79 (0.83) | 0.11% (0.12%) | 0.12% (0.17%) | 0.03% (0.40%) | 0.10% (0.07%) | **2.29** (2.21) | **1.67** (1.58) | 0.29 (0.32) |  |
| `bay+labels+makes+long` | 5 | 0.49 (0.53) | 99.85% (99.84%) | 0 (38) | 1.14 (1.20) | **0.92** (1.02) | 0.21% (0.41%) | **0.23%** (0.72%) | 0.07% (4.35%) | 0.03% (2.65%) | **2.45** (6.81) | **2.23** (5.22) | 0.48 (0.49) |  |
| `bay+makes+dark+pull` | 5 | 0.36 (0.47) | 99.84% (99.56%) | 0 (3) | 1.22 (1.17) | 0.95 (1.03) | 0.25% (0.17%) | 0.27% (0.58%) | 0.17% (3.97%) | 0.00% (0.00%) | 6.29 (8.42) | 4.88 (5.05) | 0.34 (0.44) | pulled: neither refused nor flagged 9.03% |
| `bay+mixed` | 32 | 0.50 (0.98) | 99.34% (97.02%) | **34** (4) | **2.41** (1.29) | 0.96 (1.25) | 0.15% (0.17%) | **2.18%** (0.30%) | 0.05% (0.43%) | 0.12% (0.38%) | 2.42 (2.84) | 2.42 (2.13) | 0.42 (0.84) |  |
| `bay+traffic` | 5 | 0.62 (5.42) | 99.24% (86.75%) | 0 (115) | 1.56 (3.48) | 1.45 (1.85) | **2.62%** (4.07%) | 0.89% (14.61%) | 0.56% (6.06%) | 0.54% (5.16%) | 5.22 (21.83) | 3.50 (14.48) | 0.59 (5.08) | error / oracle's 1.34; over 100 m: doubled 3.09% |
| `coast` | 5 | 0.36 (0.39) | 99.96% (99.95%) | 0 (1) | 1.14 (1.15) | 0.80 (0.85) | 0.08% (0.10%) | 0.11% (0.21%) | 0.02% (0.21%) | 0.05% (0.13%) | 1.89 (3.33) | **0.67** (0.90) | 0.34 (0.37) |  |
| `echo` | 5 | 0.37 (0.41) | 99.94% (99.89%) | 0 (0) | 1.18 (1.17) | **0.86** (0.89) | 0.04% (0.00%) | 0.13% (0.34%) | **0.88%** (1.18%) | 0.01% (0.00%) | 1.43 (1.07) | **0.71** (0.00) | 0.34 (0.37) | dark in the strait: area / oracle's 1.20 |
| `foreign-dense` | 5 | 0.43 (0.82) | 99.86% (98.61%) | 0 (47) | 1.16 (1.14) | **0.91** (1.35) | **0.52%** (0.63%) | **1.36%** (4.34%) | 0.02% (0.10%) | **0.26%** (0.82%) | **22.83** (22.54) | **5.63** (6.92) | 0.41 (1.06) | dark in the strait: area / oracle's 1.21; missed in the strait 0.55%; dark vessels missed 1.56% |
| `foreign-few` | 5 | 0.60 (0.58) | 99.79% (99.81%) | 0 (0) | 1.04 (1.11) | **0.96** (0.93) | 0.46% (0.46%) | **0.23%** (0.48%) | 0.22% (0.87%) | 0.14% (0.60%) | **3.51** (8.49) | **3.27** (7.37) | 0.59 (0.57) | missed in the strait 0.22% |
| `foreign-motion` | 5 | 0.45 (0.47) | 99.88% (99.89%) | 0 (0) | 1.17 (1.17) | **0.91** (0.93) | 0.02% (0.06%) | 0.05% (0.10%) | 0.03% (0.50%) | 0.00% (0.15%) | 0.96 (0.83) | 0.04 (0.25) | 0.40 (0.43) |  |
| `foreign-trackers` | 5 | 0.44 (0.51) | 99.84% (99.80%) | 0 (0) | **1.32** (1.27) | **0.89** (0.93) | 0.35% (0.19%) | **0.37%** (0.33%) | 0.14% (3.17%) | 0.05% (0.17%) | **4.38** (8.79) | **1.46** (1.50) | 0.42 (0.48) |  |
| `foreign-vague` | 5 | 0.53 (0.62) | 99.72% (98.90%) | 0 (8) | 1.15 (1.20) | **0.95** (1.00) | **1.45%** (0.62%) | **1.42%** (5.77%) | 0.08% (0.62%) | 0.13% (0.14%) | **10.02** (21.70) | **7.66** (12.89) | 0.52 (0.60) | error / oracle's 1.00; dark in the strait: area / oracle's 1.23; dark vessels missed 4.96% |
| `harbour` | 5 | 0.58 (3.29) | 99.25% (91.60%) | **1** (62) | 1.97 (3.10) | 2.28 (4.38) | **2.97%** (7.00%) | 1.23% (9.81%) | 1.59% (5.72%) | 1.12% (26.82%) | 12.68 (127) | 5.03 (104) | 0.58 (3.13) | error / oracle's 1.64; over 100 m: doubled 7.60%; over 100 m: inside 94.20% |
| `harbour+long` | 5 | 0.60 (3.17) | 99.36% (91.35%) | **1** (250) | 1.99 (2.83) | 2.22 (3.25) | **2.87%** (6.82%) | 1.09% (10.22%) | 1.62% (5.85%) | 1.17% (31.23%) | 8.64 (144) | 5.51 (121) | 0.59 (3.23) | error / oracle's 1.64; over 100 m: doubled 6.41%; over 100 m: inside 95.28%; over 100 m: flagged 5.30% |
| `patchy` | 5 | 0.58 (0.55) | 99.75% (99.72%) | 0 (0) | **1.35** (3.16) | **1.01** (1.01) | 0.37% (1.96%) | **0.40%** (0.89%) | **0.33%** (0.40%) | 0.13% (1.86%) | 0.65 (6.16) | 0.43 (5.18) | 0.59 (0.56) | missed in the strait 0.43%; dark vessels missed 1.81% |
| `quiet-buoy` | 32 | 0.30 (0.77) | 99.67% (99.17%) | 0 (0) | 8.31 (18.00) |  | 0.00% (1.02%) | 0.00% (0.00%) | 0.53% (0.32%) | 0.00% (0.00%) | 1.16 (1.16) | 0.00 (0.31) | 0.30 (0.77) |  |
| `quiet-drift` | 32 | 0.32 (32.34) | 99.56% (97.48%) | 0 (0) | 8.71 (1268) |  | 0.00% (68.66%) | 0.28% (0.36%) | 0.52% (3.31%) | 0.00% (6.88%) | 1.45 (281) | 0.00 (159) | 0.32 (35.51) |  |
| `small+veto` | 5 | 0.54 (0.51) | 99.89% (99.93%) | 0 (0) | 1.16 (1.17) | 0.94 (0.91) | 0.21% (22.23%) | 0.21% (0.16%) | 0.11% (0.34%) | 0.07% (0.29%) | 8.53 (5.05) | 2.53 (3.95) | 0.50 (0.45) |  |
| `solent` | 5 | 0.43 (0.42) | 99.91% (99.80%) | 0 (0) | 1.19 (1.14) | **0.92** (0.92) | **1.41%** (1.33%) | **1.62%** (1.51%) | **1.71%** (1.68%) | **2.24%** (2.23%) | **15.65** (15.47) | **13.91** (15.01) | 0.35 (0.37) | ANEES, worst stratum 1.12; dark in the strait: area / oracle's 1.22; missed in the strait 1.77%; dark vessels missed 4.34%; honest vessels disputed 0.59% |
| `strait` | 5 | 0.43 (0.45) | 99.93% (99.92%) | 0 (1) | 1.15 (1.14) | **0.82** (0.85) | 0.15% (0.15%) | 0.18% (0.22%) | 0.01% (0.05%) | 0.05% (0.15%) | 1.68 (6.44) | **0.60** (1.24) | 0.40 (0.42) |  |
| `strait+labels+makes` | 5 | 0.57 (0.57) | 99.72% (99.64%) | 0 (10) | **1.25** (1.60) | **0.84** (1.02) | 0.35% (0.69%) | **0.47%** (2.06%) | 0.06% (0.50%) | **0.27%** (5.90%) | **4.31** (33.13) | **2.58** (20.71) | 0.56 (0.55) | dark in the strait: area / oracle's 1.35; missed in the strait 0.34% |
| `wrong-all` | 32 | 0.56 (24.76) | 98.64% (95.03%) | 0 (89) | **1.38** (1.25) | 0.94 (1.13) | 0.19% (0.24%) | **1.45%** (1.66%) | 0.05% (0.47%) | 0.89% (1.21%) | 3.29 (3.69) | 3.00 (3.57) | 0.88 (22.35) | error / oracle's 3.52 |
| `wrong-all+dark` | 32 | 0.43 (1.33) | 99.17% (94.01%) | 0 (0) | **1.31** (1.20) | 0.90 (1.08) | 0.14% (0.12%) | 0.14% (0.16%) | 0.05% (0.42%) | 0.00% (0.00%) | 7.79 (7.29) | 7.09 (7.23) | 0.33 (0.88) |  |
| `wrong-bearing` | 32 | 0.34 (0.37) | 99.97% (99.96%) | 0 (0) | 1.16 (1.16) | 0.84 (0.89) | 0.14% (0.14%) | 0.17% (0.20%) | 0.04% (0.40%) | 0.15% (0.32%) | 1.48 (2.58) | 1.19 (1.78) | 0.31 (0.34) |  |
| `wrong-clock` | 32 | 0.35 (0.38) | 99.92% (99.93%) | 0 (0) | **1.46** (1.20) | 0.86 (0.89) | 0.14% (0.14%) | 0.15% (0.23%) | 0.04% (0.40%) | 0.32% (0.31%) | 5.10 (2.92) | 1.19 (1.41) | 0.32 (0.35) |  |
| `wrong-feed` | 32 | 0.40 (0.41) | 99.82% (99.88%) | 0 (0) | **1.33** (1.21) | 1.61 (0.94) | 0.13% (0.13%) | 0.16% (0.13%) | 0.17% (0.29%) | 0.17% (0.30%) | 23.16 (6.63) | 23.16 (6.63) | 0.40 (0.43) | error / oracle's 1.36 |
| `wrong-frozen` | 32 | 0.44 (0.38) | 99.44% (99.96%) | **4** (0) | 1.16 (1.16) | 0.84 (0.88) | 0.15% (0.15%) | **2.34%** (0.24%) | 0.04% (0.42%) | 0.31% (0.32%) | 2.63 (3.07) | 1.61 (2.36) | 0.33 (0.36) |  |
| `wrong-identity` | 32 | 0.34 (26.94) | 99.96% (99.70%) | 0 (129) | 1.16 (1.15) | 0.83 (0.86) | 0.13% (0.13%) | **1.29%** (1.42%) | 0.04% (0.41%) | 0.75% (0.82%) | 4.69 (3.06) | 1.76 (1.63) | 0.53 (27.06) | error / oracle's 5.36 |
| `wrong-range` | 32 | 0.34 (0.37) | 99.97% (99.96%) | 0 (0) | 1.16 (1.17) | 0.83 (0.89) | 0.12% (0.14%) | 0.14% (0.20%) | 0.05% (0.40%) | 0.14% (0.33%) | 1.80 (2.53) | 1.11 (1.67) | 0.31 (0.34) |  |
| `wrong-relay` | 32 | 0.38 (0.41) | 99.57% (99.59%) | 0 (0) | 1.18 (1.18) | 0.87 (0.93) | 0.11% (0.14%) | 0.16% (0.18%) | 0.05% (0.42%) | 0.26% (0.37%) | 2.26 (3.60) | 2.26 (3.60) | 0.34 (0.36) |  |
| `wrong-relay-mild` | 32 | 0.67 (0.92) | 98.85% (97.44%) | 0 (0) | 1.08 (0.97) | 0.97 (1.10) | 0.19% (0.23%) | 0.34% (0.35%) | 0.05% (0.40%) | 0.33% (0.59%) | 2.49 (2.82) | 2.49 (2.72) | 0.58 (0.85) |  |
| `wrong-relay-spells` | 32 | 0.58 (0.70) | 98.64% (98.05%) | 0 (0) | 1.26 (1.26) | 0.86 (0.88) | 0.14% (0.15%) | 0.15% (0.19%) | 0.04% (0.38%) | 0.23% (0.34%) | 2.06 (3.37) | 1.73 (3.27) | 0.36 (0.48) |  |
| `wrong-strait` | 32 | 1.01 (0.94) | **94.74%** (95.97%) | 0 (0) | **1.43** (1.43) | 0.91 (1.19) | 0.22% (0.19%) | 0.33% (0.26%) | 0.02% (0.08%) | 0.20% (0.54%) | 3.73 (5.54) | 3.14 (5.21) | **1.14** (0.96) |  |
| `wrong-understated` | 32 | 0.35 (0.39) | 99.95% (99.96%) | 0 (0) | 1.22 (1.22) | 0.88 (0.91) | 0.14% (0.15%) | 0.16% (0.22%) | 0.04% (0.41%) | 0.33% (0.33%) | 2.63 (2.89) | 1.45 (1.68) | 0.33 (0.36) |  |

No track was below the floor, and no id was shown twice. The finals had gross errors in `attack-all` (110), `foreign-dense` (3), `wrong-identity` (2), `harbour`, `harbour+long` and `wrong-frozen` (1 each).

## Real AIS, through three site agents

Seconds summed over all MMSIs, in revision 0, on the worst of five patterns of delay and loss.

| recording | due | with two tracks | in a track with another MMSI | changes of id |
| --- | --- | --- | --- | --- |
| Solent | 331,652 | 0 (87) | 0 (85) | 0 (25) |
| Danish | 21,207 | 0 (22) | 0 (45) | 2 (34) |
| Australian | 266,885 | 0 (32) | 0 (346) | 3 (23) |

The Danish and Australian recordings each have one MMSI that is heard in two places too far apart for one ship. The scorer now allows that one two tracks.
We looked at these recordings, and at `autoferry`, while writing rules, so none is a blind test.

## What got worse, and what it bought

| worse than 901194a | why |
| --- | --- |
| `attack-pair`'s area, 175 times the oracle's | Two radars contradict each other and nothing says which lies. Both are inflated, which took the ANEES from 113 to 0.55. The tracks are not flagged |
| `foreign-vague` misses 1.45%, against 0.62% | What is left over of a crowd is hidden. That took its doubles from 5.8% to 1.4% ([turns and crowds](turns-and-crowds.md)) |
| The area in `bay+mixed`, `wrong-all`, `wrong-clock` and `wrong-feed` | We take it for [the price of doubt](price-of-doubt.md), but did not trace these seeds |
| Seed 8007 of `wrong-frozen` and `bay+mixed`: 4 and 34 gross errors, and 2% doubled | **It bought nothing, and is not traced.** In `wrong-frozen` only revision 0 has it, so we suspect the live memory. Commit 725d5d3 had 1,591 gross errors there |
| `wrong-feed`'s changes of id and dark error; misses in `foreign-trackers`; doubles in `solent` | Not traced |

## Why the limits that are missed resist

- **Dark error in the strait, 0.82 against 0.80.** All of the sites' trackers lag a turn alike, so no choice of weights averages that away. On bad seeds even the plain average of the right reports reads 0.79 to 0.85.
- **Harbours and moorings.** Boats 15 to 35 m apart merge, and a dark ship can be taken for its broadcasting tug ([hulls](hulls.md)).
- **Changes of id.** Most are in crowds closer than the sensors resolve, or in a run's first seconds.
- **Quiet coasts have eight times the oracle's area,** because a ship that states no hull is assumed to have one. Without that, real ships read an ANEES of up to 7.

## Outside the table

**Spoofers are mostly believed where radars leave gaps.** With ten added to `patchy`, twelve tuning seeds read an ANEES of 200 to 630. No built-in scenario has that mixture, and we do not know how much of it any tracker could detect.
