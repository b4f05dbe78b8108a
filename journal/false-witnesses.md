# When a witness is no witness

**The problem.** From seed 930001, 2 of 200 faulty coasts had over 1.5% outside `bound_m`, where the limit is 1. On 500 more from 100001 there were 4, and four more over 1%.
Six of those eight had a displaced receiver. Three other such coasts were inside the bound, but had 51 to 79% outside the ellipse with no flag.

**The causes.**
- *Only tracks that agree are paired.* A receiver that is 100 m out has no echo under most of its fixes. In a harbour a few land on a neighbour's. Its offsets were learned from those alone, so it seemed checked and sound.
- *A verdict was evidence.* Registration fitted part of the displacement to one radar. That radar then voted with the receiver against the next, and in the end all were moved 100 m onto it.
- *Likeness is between two sites.* The ends of a chain of relays seem unlike, and a misaligned radar stops resembling its own copies once it is corrected.

| change, in this order | on | before | after |
| --- | --- | --- | --- |
| a site's offsets are forgotten while a third of its tracks lie unpaired beside a peer's; a named track allows for its receiver's unknown offsets | worst of the receivers' coasts, outside the bound | 4.3% | 0.3% |
| a stuck track's radius allows for its run, even if it may be a script | 100718, outside the bound | 67% | 0 |
| a moved site has no vote against another, and offsets are not fitted to a translation | 100613, ANEES | 57 | 0.28 |
| the ellipse reaches the place that a displaced fix was sent from (run with the last row) | 100538, ANEES | 4.3 | 0.19 |
| a displaced receiver is no witness | 100613, inflation of the honest radar | 173 | not suspect |
| chains of related radars and cameras are one witness | 930185, outside the bound | 2.1% | 1.9%; 3.1% after the three rows above |
| a chain also leads through a receiver that passes on dark tracks | the same | 3.1% | 1.5% |
| and from a mast to each site that carries its distortion | the same | 1.5% | 0.3% |
| on a quiet coast, a track reaches a sound radar's that it has taken for a part | `random` 35993, outside the ellipse | 1.9% | 0 |
| a fast craft's lost track runs twice as long where relays hand it round | `random` 71058, gross errors in the final | 10 | 5 |

**The price.** `unchecked` rose from 40% to 46% of the faulty coasts' track-seconds. Loops that pass on the same broadcasts now count as one witness, also for dark vessels: 71058 went from 7% unchecked to 83%.
A likeness measured on dark tracks alone would win that back; it was not built. A displaced receiver's ships are shown twice, since it is still never moved.

**What failed.**
- Letting the search for distortions allow for an unshown hull, as [the inflation does](accusations.md#hulls-and-bad-luck). A displaced track passes for a ship's end, so the fault excused itself: seed 32682 went from 2.7% outside to 9.4%.
- Remembering a weaving craft's swing through the middle of its turns. It took the unluckiest quiet coasts from 98.48% inside only to 98.51%, for a new state. Most of their misses are dark ships among several feeds, before any sign of hulls.
  Giving those the margin of a lone feed reached 98.65%, and took `few` from 1.26 to 1.35 times the oracle's area without the extent. `bay` and `patchy` did not change.

**Two wrong radars.** If they disagree, one is moved onto the other, and 120413 then had 51% outside the ellipse with no flag. Such a pair now counts as one witness, and is `unchecked`.
If they are out alike, they give the reports of two sound ones, and only the bound holds.

**What is left.** One of 1,150 faulty coasts that nothing was tuned on misses the bound: 120571, with 2.2% outside. Its loop has both a hung tracker and a turned radar.
