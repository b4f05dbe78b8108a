# One meaning for each number: the ellipse, the extent and the bound

**The problem.** One ellipse had to cover the usual error, the longest ship that might be there, and the worst fault that might be going on. Each short run also had to pass alone, though the oracle misses one in ten.
So each miss had been given a margin. Small honest coasts had 7 times the oracle's area, and faults that no report shows were still outside.

**The choice.** [The guide](../docs/fusion.md#what-each-number-says) has the result. These were the decisions.
- **Offsets are learned site by site,** as if each site's witnesses were sound. A prototype kept one Gaussian over all sites, which takes the inverse of a matrix of 720 rows for 240 sites. The bound only promises to survive one wrong site, and for that a filter of three numbers for each is right. The two were not compared on the same seeds.
- **The extent includes what was allowed for hulls before fusion.** The gains pass some of that on to the velocity, so only a Schur complement can be taken from the position without breaking the floor (`fuse/extent.go`).
- **Not every allowance for a hull is extent.** A ship that has bow for stern is drawn beyond its own end, so a quarter of that variance stays in the ellipse. Half stays for a length that only scattered echoes show, since in an anchorage those are separate boats.
- **Tolerances belong to a site,** since sites are what the log records, and each sensor has its own.

## What each margin earned
397 fresh honest coasts of `varied-honest` from seed 430001, with sites times vessels up to 1,500, on a sample of the seconds. Areas are without the extent, over the oracle's, and each coast counts alike. The oracle misses 42.

| taken out alone | coasts that miss: by `cov`; without the extent | area: points; hulls |
| --- | --- | --- |
| nothing | 0; 1 | 1.94; 2.73 |
| the margin for quiet coasts | 0; 3 | 1.57; 2.29 |
| lost tracks | 0; 2 | 1.73; 2.24 |
| the five terms for sources of different vessels | 0; 4 | 1.91; 2.56 |
| the first and third, and the quiet coasts' factor on the second | 0; 6 | 1.48; 2.00 |
| the same, with 0.1 Σ w dd′ put in | 0; 4 | 1.57; 2.12 |
| every margin after fusion | 2; 10 | 1.31; 1.53 |

Rare misses do not show in so few, so 67 coasts that had once missed were run too. With no margin they have 31 gross errors. Lost tracks account for 5 of those, and sources of different vessels for 14.

Deleted: the margin for quiet coasts and its three side effects, `mispairing` and `tugOfWar`. Three rules for lost tracks became one, with four seconds' run in the ellipse and ten in the bound.
A track with one feed gets a plain 20%: a lone, exact Kalman filter reads an ANEES of 1.03 with 98.75% inside without it, which the simulator's cautious trackers had hidden.

## What failed
- **Deleting the cap on a bearing's weight** (27cc7be6), since it moves no track and only decides which vessel the weights name. Seed 10235's finals then read an ANEES of 1.10: see [T-61](bugs/T-61-two-cameras-cross-vessels.md).
- **One term, 0.1 Σ w dd′, for all sources of different vessels** (374c8d1f). With a margin for one witness it took `patchy` from 1.18 to 1.30 times the oracle's area, and alone the strait from 1.22 to 1.26. At 0.05 it left 10 gross errors.
  Gates on distance, weight and the number of feeds (0eaed1ba) made it as long as what it replaced, and three vague textbook sites still read 1.21. With none (6f568924), seed 31074 had a gross error. So `wayToFix` and `wayToShip` stay.
- **Taking any dark track with a vague velocity for lost,** however many feeds have it. That covers seed 80235, but with it dark vessels in `foreign-few` had 3.5 times the oracle's area. Only fast craft still cost `foreign-motion` a tenth. It now also takes some doubt of the track's existence.
- **Moving a displaced receiver's fixes.** Of 30 coasts with a receiver 100 m out, 17 missed, because the audit never tried a shift for a receiver. Moving its fixes left 4, but a slow spoof of a whole area was then corrected and never flagged. Only widening them leaves 7.
- **Counting witnesses from the sites' likeness alone** gave five where there were two feeds, since the ends of a chain of relays seem unrelated.
- **A default of 100 m for a receiver.** On 200 faulty coasts from seed 900001, three had over 1.5% outside the bound. Each had a displaced receiver, and those are drawn up to 130 m out. The default is now 150 m, and the faulty figures below are of other seeds.
  One of the three (900440, 1.6%) is a track with two witnesses, which no tolerance mends.

## Results
`coastpic score sweep --from 940001 --faulty 400 --most 1500 --named ""` at 612dcf36, after [false witnesses](false-witnesses.md) were mended. Nothing was tuned on these seeds.
Figures are pooled over track-seconds, so busy coasts with one radar count most.

| | measured | the first design, from 900001 and 910001 | aim |
| --- | --- | --- | --- |
| *500 honest coasts:* those that miss alone | 1.4%; the oracle 12% | 0.6%; 13% | 2% |
| inside; reaching the hull without the extent | 99.95%; 99.82% | 99.92%; 99.72% in the worst kind | 99% |
| points: ANEES without the extent | | 0.36 to 0.54 | 0.25 to 1 |
| area without the extent | 1.69 | 1.71, and **2.51** in the worst kind | 2.5 |
| area of the whole `cov`, with many vessels and no loop: points; hulls | | **6.4; 10.2** | c3c00e42's 5.6; 10.0 |
| gross errors in a million; sites ever suspect | 0; 0.39% | 0.2 | 1% of sites |
| *faulty coasts:* those with over 1.5% outside the bound | 0 of 400 | 0 of 200, and **2** from 930001 | 1 of 200 |
| `unchecked` | **46%** | **31%** and **44%** | 30% |
| median bound: two witnesses; unchecked | **142 m**; 439 m | **125 m**; 379 m and **593 m** | 100 m; 450 m |

On 500 faulty coasts from 100001, 32% of all track-seconds were of coasts that are unchecked throughout, mostly for having one sensor or one loop.
The other honest kinds' whole `cov` is no wider than before. The two in the table probably pay for the new extent of broadcasts with no size and of sharp lone echoes; that was not separated. Faulty coasts have 19.7 for 17.0.
A coast with one sensor is `unchecked` by definition. With each coast counted alike, an earlier run of 147 had 22% unchecked, and bounds of 94 and 406 m.

**The gross errors.** Seed 80235 is two radars' lost tracks of different craft, joined and handed round three loops; its revision 0 has none, and 0.02% outside the bound. The honest sweep's one (900823) is inside its bound, and was not traced further.
The faulty sweep's that were listed lie in the first four seconds of a coast with two faults, and are `unchecked`. False broadcasts still give them, just as at c3c00e42: 109 on seed 603 of `patchy-spoofers`, and 37 on seed 602 of `hull-spoofers`.

**Cost.** In a profile of `BenchmarkCoast`, the sightings and the verdict are a tenth of drawing.

## A further sweep, at 19e0b6aa

`coastpic score sweep --from 950001 --most 1500 --named ""`, on seeds that nothing had used:

| | 500 honest | 200 faulty |
| --- | --- | --- |
| miss by themselves; the oracle | 1.0%; 9.4% | 12.0%; 17.5% |
| pooled ANEES; inside | 0.22; 99.96% | 0.41; 99.17% |
| coasts with over 1.5% outside `bound_m` | 0 | 0; the worst has 0.61% |
| area without the extent, over the oracle's | 1.78 | 4.16 |
| missed; doubled; false | 0.53%; 2.5%; 21% | 1.04%; 3.8%; 25% |
| `unchecked` | 40% | 42% (limit 30) |
| median bound: two witnesses; unchecked | 100 m; 404 m | 103 m (limit 100); 433 m |
| honest sites accused | 0.15% | 1.5% (limit 1) |

Among hulls, 3.1 to 9.8% of honest coasts' vessels are doubled, by kind.
