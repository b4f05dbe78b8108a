# Accuracy at commit 14851ed

**Superseded** by [later figures](../accuracy.md). The rebuilt tracker was then consistent with honest sites, but believed broadcasts that were false from their first second.

These are the runs of `make trial` on commit 14851ed, with seeds from 7001. Most wrong-site scenarios had 5 seeds and not its 32.
Each cell is revision 0 on the worst seed, with commit 901194a's in brackets. Bold misses a limit. [The guide to scoring](../../internal/trial/score/README.md) defines the measures.
*Area* and *dark error* (dark vessels in the strait) are ratios to the oracle's. *Ids* are changes a vessel-hour, and *late ids* those after a track's first 15 s.

The seeds are not quite unseen. Their results pointed us to four changes. Three were then worked out on other seeds, and one (fd59e0a) on these. Use new ones next time.

| scenario | seeds | ANEES | inside | gross | area | dark error | missed | doubled | false | wrong MMSI | ids | late ids | ANEES, final | other limits missed in revision 0 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `antimeridian` | 5 | 0.396 (0.421) | 99.96% (99.95%) | 0 (0) | 1.154 (1.149) | **0.911** (0.937) | 0.15% (0.14%) | 0.18% (0.17%) | 0.04% (0.17%) | **0.30%** (0.37%) | 1.622 (1.592) | **1.071** (1.378) | 0.346 |  |
| `attack-all` | 5 | 5.178 (10.502) | 98.72% (89.03%) | 301 (478) | 1.794 (3.276) | 1.602 (2.435) | **1.01%** (1.24%) | 1.43% (16.33%) | 0.96% (6.71%) | 0.39% (2.00%) | 10.025 (9.119) | 2.268 (6.174) | 5.087 | dragged over 150 m: misleading 10.31%; pulled: neither refused nor flagged 3.02%; honest sites ever suspect 25.93% |
| `attack-pair` | 5 | 60.923 (60.221) | 42.30% (37.65%) | 0 (0) | 2.361 (1.835) | 9.584 (9.607) | **5.07%** (11.05%) | 0.30% (3.70%) | 0.81% (0.23%) | 0.00% (0.00%) | 25.434 (21.302) | 22.099 (14.177) | 105.579 | pulled: neither refused nor flagged 88.78% |
| `bay+labels+makes+long` | 5 | 0.492 (0.507) | 99.83% (99.84%) | 0 (20) | **1.214** (1.328) | **0.946** (0.941) | 0.17% (0.53%) | **0.21%** (0.69%) | 0.18% (4.22%) | 0.08% (3.40%) | **3.152** (7.010) | 0.475 (5.313) | 0.467 | dark in the strait: area / oracle's 1.639; honest sites ever suspect 16.67% |
| `bay+makes+dark+pull` | 5 | 0.361 (0.405) | 99.82% (99.66%) | 0 (0) | 1.291 (1.268) | 0.971 (0.884) | 0.15% (0.12%) | 0.35% (0.62%) | 1.51% (4.38%) | 0.00% (0.00%) | 18.517 (9.000) | 5.335 (3.751) | 0.371 | pulled: neither refused nor flagged 4.21%; honest sites ever suspect 17.24% |
| `bay+mixed` | 32 | 0.621 (1.711) | 98.99% (97.08%) | 0 (3) | **4.318** (1.251) | 0.875 (1.035) | 0.31% (0.21%) | 0.52% (0.35%) | 0.41% (0.38%) | 0.54% (0.37%) | 2.957 (2.603) | 1.542 (2.313) | 0.511 | wrong sites suspect 57.43%; honest sites ever suspect 4.76% |
| `bay+traffic` | 5 | 0.709 (3.274) | 98.64% (89.05%) | 0 (43) | 1.769 (3.106) | 2.032 (2.503) | **2.16%** (4.30%) | 1.64% (15.83%) | 0.55% (5.32%) | 0.54% (4.58%) | 19.374 (20.260) | 5.702 (16.110) | 0.696 | error / oracle's 1.518; over 100 m: doubled 4.51%; over 100 m: inside 95.71%; honest sites ever suspect 23.33% |
| `bay` | 5 | 0.362 (0.391) | 99.98% (99.97%) | 0 (0) | 1.150 (1.145) | 0.778 (0.822) | 0.22% (0.18%) | **0.24%** (0.19%) | 0.06% (0.33%) | 0.17% (0.25%) | 0.792 (1.958) | **0.583** (0.792) | 0.308 | honest sites ever suspect 3.33% |
| `coast` | 5 | 0.364 (0.395) | 99.96% (99.94%) | 0 (10) | 1.137 (1.146) | **0.846** (0.884) | 0.10% (0.11%) | 0.15% (0.21%) | 0.04% (0.22%) | 0.06% (0.11%) | **2.690** (3.222) | **0.879** (0.940) | 0.335 |  |
| `echo` | 5 | 0.369 (0.399) | 99.97% (99.97%) | 0 (0) | 1.185 (1.164) | **0.820** (0.847) | 0.03% (0.02%) | 0.07% (0.25%) | **0.79%** (1.04%) | 0.03% (0.01%) | **22.857** (22.500) | **1.429** (1.429) | 0.350 | dark in the strait: area / oracle's 1.201 |
| `foreign-dense` | 5 | 0.415 (0.831) | 99.55% (98.58%) | **4** (41) | 1.159 (1.145) | **0.970** (1.438) | **0.68%** (0.77%) | **3.65%** (4.48%) | 0.05% (0.12%) | **0.35%** (1.20%) | **31.417** (20.896) | **8.042** (6.542) | 0.410 | dark in the strait: area / oracle's 1.223; missed in the strait 0.70%; dark vessels missed 1.90% |
| `foreign-few` | 5 | 0.621 (0.600) | 99.75% (99.78%) | 0 (0) | 1.039 (1.402) | **0.962** (0.968) | 0.48% (0.63%) | **0.47%** (0.60%) | **0.91%** (1.00%) | **0.31%** (0.62%) | **7.801** (13.330) | **7.473** (12.431) | 0.597 |  |
| `foreign-motion` | 5 | 0.503 (0.521) | 99.88% (99.89%) | 0 (0) | 1.151 (1.152) | **0.900** (0.903) | 0.03% (0.04%) | 0.04% (0.06%) | 0.05% (0.32%) | 0.00% (0.02%) | 0.125 (1.500) | 0.083 (0.167) | 0.430 |  |
| `foreign-trackers` | 5 | 0.504 (0.509) | 99.80% (99.81%) | 0 (0) | **1.310** (1.238) | **0.883** (0.916) | 0.33% (0.13%) | **0.38%** (0.30%) | 0.19% (2.63%) | **0.28%** (0.21%) | **8.583** (9.417) | **1.292** (0.583) | 0.498 | honest sites ever suspect 16.67% |
| `foreign-vague` | 5 | 0.602 (0.719) | 99.45% (98.74%) | 0 (0) | 1.168 (1.244) | **1.012** (1.298) | **1.06%** (0.68%) | **4.18%** (5.08%) | 0.08% (0.56%) | 0.03% (0.16%) | **15.256** (16.532) | **10.404** (8.936) | 0.588 | error / oracle's 1.226; missed in the strait 0.66%; dark vessels missed 3.42%; honest sites ever suspect 23.08% |
| `harbour+long` | 5 | 0.679 (3.767) | 98.90% (90.69%) | 0 (132) | 1.880 (2.418) | 1.948 (2.461) | **2.76%** (7.48%) | 1.36% (9.27%) | 1.65% (6.17%) | 1.41% (18.26%) | 13.863 (154.091) | 8.508 (131.087) | 0.652 | error / oracle's 1.666; over 100 m: doubled 7.57%; over 100 m: inside 92.13%; honest sites ever suspect 27.27% |
| `harbour` | 5 | 0.637 (3.625) | 98.89% (90.93%) | 0 (85) | 1.876 (2.328) | 1.788 (2.498) | **2.96%** (6.67%) | 1.55% (9.50%) | 1.79% (6.31%) | 1.44% (17.17%) | 18.039 (138.043) | 9.005 (109.164) | 0.653 | error / oracle's 1.612; over 100 m: doubled 7.18%; over 100 m: inside 92.04%; honest sites ever suspect 18.18% |
| `patchy` | 5 | 0.576 (0.519) | 99.75% (99.77%) | 0 (0) | **1.598** (4.626) | **1.002** (1.016) | **1.18%** (3.50%) | **0.21%** (0.44%) | **1.20%** (0.42%) | 0.03% (2.14%) | **2.327** (8.838) | **2.080** (7.621) | 0.586 | error / oracle's 1.009; missed in the strait 0.87%; dark vessels missed 5.43%; honest vessels disputed 0.90%; honest sites ever suspect 11.11% |
| `quiet-buoy` | 32 | 0.281 (0.731) | 99.40% (98.97%) | 0 (0) | 9.008 (10.037) |  | 0.00% (0.91%) | 0.00% (0.00%) | 0.46% (0.73%) | 0.00% (0.00%) | 1.672 (5.413) | 0.000 (3.383) | 0.296 |  |
| `quiet-drift` | 32 | 0.535 (23.367) | 99.40% (93.06%) | 0 (0) | 10.039 (1655.570) |  | 0.00% (64.30%) | 0.96% (0.44%) | 0.37% (3.98%) | 0.00% (6.81%) | 1.948 (341.522) | 0.000 (164.849) | 2.108 |  |
| `autoferry` (real) | 1 | 0.760 (1.428) |  |  |  |  | 2.63% (3.80%) | 0.00% (13.45%) |  |  |  |  | 0.770 | missed, beyond the radar alone 1.02% |
| `small+veto` | 5 | 0.389 (0.411) | 99.97% (99.93%) | 0 (0) | 1.486 (1.150) | 0.888 (0.899) | 0.21% (23.34%) | 0.24% (0.13%) | 0.23% (0.37%) | 0.79% (1.35%) | 1.579 (2.684) | 1.263 (1.105) | 0.369 |  |
| `solent` | 5 | 0.290 (0.302) | 99.84% (99.91%) | 0 (0) | **1.257** (1.137) | **0.854** (0.955) | **1.23%** (0.79%) | **1.26%** (0.82%) | **2.78%** (2.58%) | **4.43%** (5.92%) | **12.286** (13.735) | **12.170** (12.924) | 0.279 | dark in the strait: area / oracle's 1.212; missed in the strait 1.51%; dark vessels missed 3.00% |
| `strait+labels+makes` | 5 | 0.561 (0.577) | 99.77% (99.66%) | 0 (6) | **1.308** (1.466) | **0.844** (1.008) | 0.26% (0.76%) | **0.43%** (1.47%) | 0.10% (0.50%) | 0.16% (3.29%) | **4.119** (21.879) | **2.072** (13.491) | 0.577 | dark in the strait: area / oracle's 1.694; missed in the strait 0.26%; honest sites ever suspect 14.29% |
| `strait` | 5 | 0.340 (0.371) | 99.97% (99.95%) | 0 (0) | 1.149 (1.137) | **0.832** (0.864) | 0.10% (0.12%) | 0.12% (0.18%) | 0.01% (0.04%) | 0.09% (0.17%) | 1.816 (1.816) | **0.622** (1.214) | 0.338 |  |
| `wrong-all+dark` | 5 | 0.415 (0.546) | 99.50% (98.61%) | 0 (0) | 1.162 (1.206) | 0.884 (0.948) | 0.17% (0.21%) | 0.18% (0.16%) | 1.02% (0.33%) | 0.00% (0.00%) | 1.606 (2.775) | 1.606 (2.570) | 0.365 | unknown or stale sources 119 |
| `wrong-all` | 32 | **11.812** (18.376) | 98.99% (96.14%) | **42** (1) | **3.076** (1.290) | 0.955 (1.180) | 0.28% (0.20%) | **1.80%** (2.91%) | 0.19% (0.38%) | 0.88% (1.01%) | 2.730 (2.138) | 2.218 (1.752) | **14.464** | ANEES, 4-D 6.006; error / oracle's 6.387 |
| `wrong-bearing` | 5 | 0.368 (0.394) | 99.98% (99.97%) | 0 (0) | 1.162 (1.161) | 0.786 (0.830) | 0.23% (0.19%) | 0.24% (0.20%) | 0.06% (0.32%) | 0.17% (0.23%) | 0.862 (1.067) | 0.766 (0.881) | 0.310 | honest sites ever suspect 3.70% |
| `wrong-clock` | 5 | 0.374 (0.401) | 99.97% (99.95%) | 0 (0) | 1.179 (1.174) | 0.819 (0.866) | 0.24% (0.19%) | 0.26% (0.20%) | 0.05% (0.33%) | 0.15% (0.23%) | 0.762 (1.226) | 0.666 (0.817) | 0.305 | wrong sites suspect 91.67%; honest sites ever suspect 3.70% |
| `wrong-feed` | 5 | 0.352 (0.375) | 99.94% (99.96%) | 0 (0) | 1.165 (1.175) | 0.859 (0.878) | 0.13% (0.19%) | 0.13% (0.19%) | 0.13% (0.30%) | 0.36% (0.10%) | 9.900 (1.777) | 1.777 (1.600) | 0.354 |  |
| `wrong-frozen` | 5 | 0.383 (0.401) | 99.88% (99.95%) | 0 (0) | 1.153 (1.186) | 0.799 (0.843) | 0.24% (0.20%) | 0.26% (0.20%) | 0.06% (0.32%) | 0.13% (0.24%) | 0.761 (1.228) | 0.666 (0.819) | 0.396 | honest sites ever suspect 3.70% |
| `wrong-identity` | 5 | **6.098** (0.395) | 99.91% (99.97%) | **58** (0) | 1.170 (1.164) | 0.778 (0.822) | 0.22% (0.18%) | **1.38%** (1.29%) | 0.06% (0.34%) | 0.61% (0.77%) | 0.964 (2.053) | 0.754 (0.880) | **5.864** | ANEES, 4-D 3.744; error / oracle's 6.916; honest sites ever suspect 3.33% |
| `wrong-range` | 5 | 0.368 (0.393) | 99.98% (99.96%) | 0 (0) | 1.162 (1.166) | 0.786 (0.830) | 0.24% (0.19%) | 0.24% (0.19%) | 0.06% (0.32%) | 0.17% (0.23%) | 1.676 (1.067) | 0.766 (0.881) | 0.310 | honest sites ever suspect 3.70% |
| `wrong-relay-mild` | 5 | 0.730 (0.742) | **98.49%** (98.53%) | 0 (0) | 0.909 (0.785) | 0.955 (1.034) | 0.18% (0.15%) | 0.28% (0.17%) | 0.07% (0.33%) | 0.21% (0.31%) | 0.969 (0.599) | 0.600 (0.415) | 0.673 | wrong sites suspect 0.00% |
| `wrong-relay-spells` | 5 | 0.464 (0.448) | 98.95% (99.36%) | 0 (0) | 1.265 (1.278) | 0.820 (0.886) | 0.23% (0.24%) | 0.24% (0.27%) | 0.07% (0.34%) | 0.09% (0.29%) | 0.858 (2.441) | 0.858 (1.429) | 0.333 |  |
| `wrong-relay` | 5 | 0.341 (0.354) | 99.91% (99.84%) | 0 (0) | 1.137 (1.151) | 0.809 (0.845) | 0.19% (0.22%) | 0.20% (0.24%) | 0.07% (0.34%) | 0.06% (0.33%) | 1.153 (2.030) | 1.107 (1.937) | 0.317 |  |
| `wrong-strait` | 5 | 0.423 (0.799) | 99.82% (97.55%) | 0 (0) | **1.328** (1.309) | 0.858 (0.950) | 0.16% (0.15%) | 0.16% (0.28%) | 0.02% (0.06%) | 0.07% (0.35%) | 2.078 (4.097) | 1.940 (3.469) | 0.431 |  |
| `wrong-understated` | 5 | 0.374 (0.399) | 99.97% (99.96%) | 0 (0) | 1.189 (1.229) | 0.837 (0.888) | 0.24% (0.19%) | 0.26% (0.20%) | 0.05% (0.33%) | 0.13% (0.24%) | 0.667 (1.228) | 0.571 (0.819) | 0.333 | wrong sites suspect 93.08% |

## Real AIS, through three site agents

Seconds summed over all MMSIs, in revision 0, on the worst of five patterns of delay and loss.

| recording | due | with two tracks | in a track with another MMSI |
| --- | --- | --- | --- |
| Solent | 332,435 | 0 (49) | 0 (49) |
| Danish | 21,089 | **17** (38) | 0 (53) |
| Australian | 267,155 | 0 (29) | **2** (407) |

## What the table does not say

- The Danish 17 s are two transponders 1,000 km apart that send one MMSI. Two tracks are right, and the scorer is wrong. The Australian 2 s are a sender with MMSI 0.
- The "unknown sources" of `wrong-all+dark` are the scorer's too. It forgets an unlisted report after 60 s, and the tracker keeps a receiver's for six minutes. With a longer memory it counts none.
- In that scenario only 2% of dark vessels are flagged `dark`. We think that a receiver which never gives an MMSI has all its tracks taken for broadcasts. No limit covers it.
- `attack-pair` has one honest radar beside the attacker, and nothing can say which is right. The track is nevertheless overconfident, and mostly unflagged.
- The rule for split boats was written while looking at `autoferry`, so that row is not a blind test.
- We do not know why the worst area of `bay+mixed` and `wrong-all` rose so far, nor why `wrong-feed` changes more ids.

## Alerts on the same commit

`coastpic drill`, on seeds 8301 to 8303, which nothing was tuned on. We did not trace the late distress alert.

| | limit | `bay+incidents` | `bay+real+incidents` |
| --- | --- | --- | --- |
| distress within 2 s | all | **23 of 24** | 24 of 24 |
| zone entries within 10 s | 95% | 100% | **93.5%** |
| passes within 50 m, 30 s ahead | 80% | 80.4% | **68.5%** |
| collision alerts for each pass within 100 m | 3 | 1.2 | 1.3 |
| AIS switched off, within 3 minutes | 90% | **82%** | **83%** |
| spoofers | 70% | 100% | 97% |
| needless, in 10 minutes for 500 vessels | 1 | 0.3 | **3.4** |

The real Solent recording raised 8 alerts, where 8.5 are allowed, and the Australian **3**, where 2.1 are. The thresholds were tuned on both.
