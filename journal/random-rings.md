# Random rings

**Problem.** Twice, a fix for honest relays made multiplying loops overconfident, or the other way round ([T-110](bugs/T-110-loop-passes-for-relays.md)). The simulator's loops were too alike to show that.

**Decision.** Each change is judged on random rings and meshes of exact filters, played twice with the same echoes: the sites multiply, or they intersect. Where honesty and sharpness conflict, honesty wins.
`ring_sweep_test.go` is that sweep. The table is from an independent generator with the same limits, through `coastpic fuse`. Each row has 200 rings.

| rings | code | overconfident | gross errors | with vessels missing | honest, and too wide |
| --- | --- | --- | --- | --- | --- |
| first set | T-110's fix alone | 15 | 2 | 1 | 31 |
| | and the first four changes below | 5 | 2 | 2 | 32 |
| second set | 18c5b366 | 27 | 2,993 | 7 | 22 |
| | the first seven, before this set was read | 7 | 18 | 4 | 32 |
| | as kept; the eighth was made for this set | 4 | 0 | 4 | 32 |

No honest ring was overconfident in any row.

## What was mended

1. The weight went to whichever member happened to be doubted least. Each now gets at least the middle member's lag, if that is plain.
2. A young loop's members were witnesses for each other, since they were not yet known to be related. A site that lags is no witness.
3. A wide swing shakes a track, and passed for a good sensor. A caught loop's sensor no longer improves while it drifts.
4. A caught loop gets four times the variance of its lag, also once its members have swung apart.
5. A deaf loop that carries its tracks on passed for a script: ANEES was 5,800. A narrower ellipse now counts as a correction, and deafness with drift as a filter's.
6. The same loops lost their vessels ([T-130](bugs/T-130-loop-loses-its-vessels.md)).
7. A sharp new site's probation ended before its loop showed. It lasts while the site blends, and follows more slowly than it states.
8. A loop that had run away before the picture began never showed its gain. Its sensor is taken to be a poor one.

The first four were not swept one by one.

## Cost

Over the second set's honest rings, the geometric mean of the area went from 1.67 to 2.04 times the least. Its median stayed at 1.4. Autoferry's sigma stayed at 5.4 m.
A caught loop with no witness is far wider: `loop-3-of-3` has 44,000 times the oracle's area, for 85, and a median bound of 5.3 km, for 0.9. Nearly all of that area is the eighth change's.
To ask it for a drift of 3.5 and a floor of 40 m gave 211 times, but two rings were overconfident again, one with gross errors.

On seeds 7001 to 7003, 17 scenarios were held against 18c5b366, with all of the fusion's other fixes. Two limits are newly missed, and both were before the eight changes. Neither was traced.
In `strait`, dark vessels have 1.208 times the oracle's area, for a limit of 1.2. In one seed of `loop-3-of-3`, the sites are `suspect` 49% of the time, for a limit of 95.

## What failed

**Counting doubled information.** An echo adds nothing to the velocities' block of the information matrix, and an intersection has no more there than its best input. So a gain beyond prediction is counted twice, even in a young track.
Forgiving what a peer had earned forgave everything, a little in each round. Taking the least gain among a vessel's sharpest tracks mended no ring that the rest did not.
And in revision 0 it took the area of `strait` 7003 from 1.21 to 1.29 times the oracle's. It was deleted.

**Sharing every lag, and the third rule for every site,** cost that strait another 0.02 and 0.01. Hence "plain" and "caught".

[T-111](bugs/T-111-loops-still-overconfident.md) is what is left.
