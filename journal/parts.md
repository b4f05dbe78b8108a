# Listing a doubtful piece

**Outcome.** Among hulls, a group in doubt is listed with `part_of`. That more than halves the vessels that are neither shown nor listed. The aim of under 1% is not met on `strait+hulls`:
two fresh seeds have 1.04% and 1.21%, with 1.3% and 1.4% shown only as a part. `coast+hulls` has 0.86% and 0.53%.

## Where the missed vessels were

These figures are of revision 0 on a third of `strait+hulls`, at the same density: 1,070 vessels for 80 s, seed 1. Each missed vessel's reports were looked up in the tracker.

| its reports were | of all vessel-seconds |
| --- | --- |
| a piece of a neighbour's hull | 1.4% |
| in a group that is shown, with another vessel's | 0.75% |
| in a group of their own, hidden because other radars did not see it | 0.5% |
| taken for a tracker's double | 0.15% |

Only one piece in eight is a vessel. Even at odds near even it is three in ten, so showing the likelier pieces as vessels would double more ships than it found.

## What is listed

| listed as parts | missed | only a part | further parts | false | error / oracle's |
| --- | --- | --- | --- | --- | --- |
| nothing | 2.97% | 0 | 0 | 0.6% | 1.22 |
| pieces and doubles with an existence over 0.05 | 1.89% | 1.05% | 6.0% | 1.1% | 1.29 |
| those, and hidden groups within 300 m of a vessel | 1.39% | 1.55% | 6.5% | 1.5% | 1.28 |
| every such group | 1.16% | 1.77% | 9.9% | 2.8% | 1.26 |
| **as kept:** pieces and doubles from 0.01, hidden groups from 0.05, and no plain piece | 1.31% | 1.63% | 6.4% | 1.7% | 1.31 |

The costs are faint tracks, some of them clutter, and some error: a ship is drawn without the piece that is listed. Ids change a quarter more often.

Listing cannot reach 1%, since the rest are fused. Splitting groups at even odds took 1.27% to 1.09%, for a fifth more changes of id and 0.2% more doubles, and was not kept.
Smaller gates for hulls, a dearer second label and larger clusters each gained under 0.1%.

**Ends that are shown.** Until broadcasts prove hulls, no piece is hidden, and a ship's two ends were two vessels. The likelier end now has `part_of`. On the 14 small coasts with most doubles,
odds of under −1 took those from 11.9% to 7.7%, and under 0.5 to 6.3%. Even odds were kept. Leaving such ends out of the signs of hulls doubled the honest sites accused, so they still count there.

## What failed

- **A lone radar's ends.** When all its tracks jumped, 14% of the vessels, which were points, were missed. The whole now needs two feeds.
- **A guest was spared the doubts that widen a track.** On seed 8001 of `attack-all`, parts made 31 gross errors. A disputed group is no longer listed, which left 8, and a part is widened as other unseen tracks are, which left 1.

## Faint parts of a disputed track

That last gross error was a radar's second track of a ship, with an existence of 0.02. The radar had dragged both tracks 500 m off. The first was disputed and wide, and the second, its part, was neither.
These are revision 0 of that seed, and of 80 s of `strait+hulls`, seed 1. False tracks are summed from the table of existence.

| a hidden group is not listed if | `attack-all`: gross errors; missed | `strait+hulls`: missed; false |
| --- | --- | --- |
| (as before) | 1; 0.99% | 1.24%; 1.47% |
| its existence is under 0.45, at which a vessel is hidden | 0; 1.05% | 1.95%; 0.60% |
| it has one feed, and an existence under 0.05, or 0.025 once listed | 1; 0.99% | 1.27%; 1.26% |
| its whole is disputed | 0; 1.08% | 1.29%; 1.45% |
| **as kept:** its whole is disputed, it has one feed, and its existence is under 0.45 | 0; 0.99% | 1.25%; 1.46% |

Only the last row has the cap on bearings, which alone leaves the gross error. The rule was chosen on this one seed.
The false tracks stay, since hiding every faint part misses over half as many vessels again.

That last rule (75193ea3) lost an id in a harbour outage, and is reverted. The gross error stays open, as [T-64](bugs/T-64-faint-part-far-off.md).
