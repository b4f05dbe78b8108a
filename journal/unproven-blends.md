# A blend must earn its claims

**Problem.** After [old news going round](circulation.md), 31 of 4,181 multiplying rings of up to nine vessels were overconfident ([T-111](bugs/T-111-loops-still-overconfident.md)), and none of 570 larger ones.
A lag is found from figures that are pooled over a site's tracks and about a minute. Until they showed one, the site was believed.

**Decision.** A site whose corrections rule out one plain filter is doubted until it can be judged (`unproven.go`). That only widens tracks.

| cause | rings | mended by |
| --- | --- | --- |
| The mean drift starts from 0, so a loop that is older than the picture had no lag at first | 155, 1312 | a least lag, and an assumed drift, for 35 to 70 s |
| A loop that has just begun seems to have all its gain | 3795, 13425 | a lag from its residuals, while it states an ever better sensor |
| One young member was a witness for the rest | 830, 2499 | a doubted blend is none |
| A loop began on old tracks, and the pool took 40 s to show a blend | 645 | shrinking claims count as that |
| A runaway drowned the signs of a filter, or of a blend | 3898, 7064 | slowness with a drift beyond the ellipse stands for both |
| Half of the members were lucky | 7470 | each gets 0.3 of the worst one's lag |
| Mild loops | 56, 1071, 5298 | a lag for drift beyond 0.08, and for more smoothness than the sources' number explains |

Each was tried on the 82 hardest rings, of which 17 failed in the first minute and 17 later. The assumed drift with the shrinking claims left 11 and 16; with the least lag, 6 and 15. The excess drift alone left 13 and 7. All together leave none.

## Result

On 200 fresh rings of the independent generator, through `coastpic fuse`, none is overconfident, and none has a gross error or a missing vessel. The worst ANEES is 1.2.
Of 2,809 further rings of `ring_sweep_test.go`, with up to 14 vessels, eleven missed a limit with the first form of these rules. Seven of those still do.

## Cost

- Of those 200 rings' honest twins, 43 are too wide. With f74c4fe4, 33 of the same 43 are.
- On 84 honest rings of up to 14 vessels, the geometric mean of the area rose by 47% in the first minute and 7% later. The medians did not move. One ring in ten has 4.5 times the area at first.
- Of the honest twins of the twelve rings in the two new tests, seven have an ANEES under 0.1, for five.
- On seed 7001, `bay` and `echo` are as they were. `foreign-trackers` has 1.23 times the oracle's dark area, for 1.17, and so misses its limit of 1.2. That comes from the second row above.

## What failed

- **Doubting every blend, however many its tracks,** and refusing it as a witness. `patchy` had 5.8 times the oracle's dark area, for 1.4. Hence the limit of a dozen.
- **Doubting every blend for its first six looks.** `echo` and `bay` had 1.25 and 1.23, for a limit of 1.2. It now fades between 20 and 40 tracks.
- **Taking any slow, drifting site for a filter.** Errors that only wander got sigmas of 2.6 km.
- **Asking large sites for a loop's pattern of residuals.** It won nothing back in `foreign-trackers`, and a young mesh of 64 vessels kept 11% outside.
