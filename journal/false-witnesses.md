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

## What a loop hands round
One of 1,150 faulty coasts then missed the bound: `varied` 120571, whose loop has a hung tracker and a turned radar. We had blamed the pair of faults. There were two plain causes.
A copy's original was sought among the first 16 hung tracks nearby, and a fleet has more. And it was known by its exact velocity, which a relay with a wrong bearing turns.
The original is now the nearest with the same *speed*, within a turn of 3°.

| 120571, revision 0 | ANEES | inside | gross errors | outside the bound | doubled | area |
| --- | --- | --- | --- | --- | --- | --- |
| before | 1.23 | 94.8% | 2 | 2.06% | 40.7% | 30.4 |
| after | 0.50 | 98.1% | 0 | 0.54% | 4.6% | 6.9 |

Thirty track-seconds are still outside the bound, up to about 250 m off. Four are `unchecked`. Seven are a relayed track that is fused with a sound radar's track of another boat.
The rest are in the first four seconds, when the turned radar's tracks lie on the next boat of the fleet. Those two kinds have several witnesses, and no flag.

That still missed the 98.5% inside. Two thirds of the cases were two boats that lay at rest when the tracker hung, and then sailed. A copy at rest had to claim within a tenth of its original, and the relay's delay added a sixth.
Now an echo that repeats the noise of a hung velocity for ten seconds is left out, if its site already passes on hung tracks. With the finals unscored, that took revision 0 from 2.0% outside the ellipse to 0.6%, and from 4.5% doubled to 1.7%.

On `random` 71058 a loop that multiplies carries a camera's lost tracks on, up to 490 m off; 0.09% are outside the bound. They had one witness, and were not `unchecked`, since the loop's *other* tracks were in line.
That checks nothing, and no report says which of a loop's tracks a sensor still has. So a track with no broadcast that only such sites hold is now `unchecked`.

| a site counts as such if it | cases outside the bound with no flag, in all revisions of 71058 | `unchecked` there |
| --- | --- | --- |
| (none) | 10 | 84% |
| lags, is distrusted, or passes on hung tracks | 4, all in the first minute | 87% |
| **or shows the residual of a loop that multiplies** | 0 | 92% |

On 60 honest and 120 faulty coasts from seed 960001, `unchecked` rose from 45.2% to 45.7% and from 51.2% to 54.7%. Their ANEES, areas and missed vessels did not change.

## What no report can show
A tracker sees only reports. If a faulty world and an honest one give the same reports, any flag on the first is a flag on the second.

**Two radars that are out of line alike.** A radar reports x + b(x) + noise, where b is what its offsets do at the vessel's place x. Comparing two radars measures only b₁ − b₂.
If that is within the noise on every shared vessel, the reports are those of two sound radars and vessels at x + b, where our picture is right.
It is exactly so for two clocks that are late alike, and for two bearings turned alike on one mast. It is nearly so on a few vessels close together:
on `random` 32682 a bearing of −0.33° and a range of −66 m put one boat (50, 44) and (55, 50) m off, 8 m apart, with sigmas of 5 to 20 m.
A sound third feed shows that something is wrong, but not what: the reports are then those of two sound radars and one wrong feed, which is likelier. So the bound promises to survive one wrong site, and no more.

**A false fix that has always lain on another vessel.** We read the frames of `hull-spoofers` 613 again for anything that differs from the transponder's being aboard that vessel.

| what might tell | what the reports have |
| --- | --- |
| its place | 2 to 4 m from the centre of a dark, moored vessel throughout, with a sigma of 4 to 7 m |
| its velocity and turns | none, and that vessel's is 0.1 m/s at most. It states no heading or status |
| its size | it says 6 m, and that hull has 37. But radars' reports give no size, and the points that they follow lie within 4 m of the centre |
| who hears it | one receiver, 3.5 km from the fix and 3.2 km from the sender, with a range of 28 km. Reports give no signal strength or bearing |
| the sender | a dark boat at rest in the same marina, like others there |

Move the transponder from one boat to the other, and the reports stay while our picture becomes right. Its ANEES of 8 is that one name, 385 m from its owner.
`patchy-spoofers` 604 (2.1) is alike: a fix at rest 22 m from a moored boat, with one radar's track on it for 37 s. It is widened 12 s after that track ends.
Seed 602, which we had put with them, [was different](false-broadcasts.md#a-fix-that-creeps-over-a-long-hull).
