# Close neighbours: what hides them, and what the trial still misses

**The problem.** Our scenarios' radars see nearly every vessel. So they seldom try the rules that tie one source to another's vessel, where each neighbour is seen by different sites.

## Two searches
- **Two or three vessels that keep station,** 110 to 250 m apart, under one to three radars that each see a random part of them, through `fuse`.
  Of 900 scenes, ten hid a vessel for over 40 s: [T-284](bugs/T-284-yacht-and-dark-companion.md) seven times, [K-57](bugs/K-57-pairs-with-one-gap.md) twice, and [T-283](bugs/T-283-dark-boat-by-an-old-fix.md) once.
  On 500 fresh scenes, 20d1e383 has six such, and the mended tracker one. That one is a still boat 120 m from another, each seen by other radars, and was not traced. The script is not in the repository.
- **Close passes,** as in `tracking/passing_test.go`. They gave [T-286](bugs/T-286-close-pass.md) and the causes of [K-14](bugs/K-14-ids-pass-to-a-neighbour.md).

## What the fixes cost
Means of revision 0 and the final on seed 8001, before and after.

| | ANEES | missed | doubled | long ships doubled |
| --- | --- | --- | --- | --- |
| `bay` | 0.28; 0.28 | 0.20%; 0.20% | 0.22%; 0.22% | |
| `foreign-vague` | 0.51; 0.51 | 0.78%; 0.79% | 0.75%; 0.75% | |
| `few+hulls` | 0.24; 0.26 | none | 4.0%; 4.5% | 8.9%; 9.9% |
| `few+hulls+dark` | 0.23; 0.24 | none | 5.3%; 6.5% | 11.6%; 14.3% |

## The trial's rows
We ran 18 rows on seed 8001 alone, and read which vessels `score --explain 6` names. `echo` and `wrong-identity` meet every limit on missing, doubled or false tracks, names and ids. Figures are the worse revision's.
`foreign-dense`, `slow-area-spoof-relayed`, the straits, the full coast and the recordings were not run.

| rows, and limits missed | the vessels | cause |
| --- | --- | --- |
| doubled: `bay` 0.23%, `foreign-trackers` 0.43%, `foreign-few` 0.41%, `patchy` 0.36%, `loop-range` 1.2%. Dark missed: `foreign-few` 1.7%, `patchy` 2.0% | one or two moored pairs, for minutes | In the two that we read, a broadcast lies on the echoes of a dark boat 20 to 30 m off. That counts as a double and a miss |
| dark missed: the other half of `patchy`'s | one moored boat that one radar sees | Its track is in and out of a neighbour's group. Each time it leaves, its age starts again, and it waits as clutter. Not mended |
| `foreign-vague`: missed 0.8%, doubled 0.77%, 10.5 changes of id an hour | many, mostly moored | Not read one by one |
| `antimeridian`: 2.9 changes of id an hour | two dark vessels in open sea, eight each | Not read |
| false: `few` 4.3% | | [K-13](bugs/K-13-false-tracks.md) |
| long ships doubled: `few+hulls` 11%, `few+hulls+dark` 17%, `small+hulls+dark` 8.9%, `bay+traffic` 5.0% | dark ships of 110 to 280 m; in the last, anchored ships that broadcast | [K-39](bugs/K-39-long-ships-doubled.md) |
| missed: `small+hulls+dark` 1.5%, `loop-hulls` 1.3%, `bay+traffic` 1.1%, `harbour` 0.62% | dark vessels among hulls | as in [T-91](bugs/T-91-dark-vessels-among-hulls.md) |
| `slow-area-spoof`: doubled 4.1%, missed 1.1% | spoofed ships are doubled, and mostly dark ones missed | Not read |
| `loop-3-of-3`: doubled 1.8% | dark vessels under way, for 10 to 33 s each | Not read |
