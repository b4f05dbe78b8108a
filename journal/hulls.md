# Ships are not points

**Outcome.** With real hulls the picture is consistent, with no gross error, and the real radar and lidar meet all four limits. On three real AIS
recordings every MMSI has one steady track. **Still missed:** 1.5 to 3% of vessels have no track (limit 0.5%); and in the harder scenarios the error is over 1.3 times the
oracle's, and long ships are doubled over 3% of the time. Where no radar can check, the ellipses of ships are wider than the oracle's on purpose.

Revision 0, mean of seeds 101 to 105, on which nothing was tuned; the worst seed is in brackets. The first allowance for hulls is commit 725d5d3.
*Now* is a597e12, which has other work on association too. For 901194a see [simulated-ships](simulated-ships.md).

| | ANEES | error / oracle's | area / oracle's | missed, % | doubled, % | long: doubled, % | long: inside, % |
| --- | --- | --- | --- | --- | --- | --- | --- |
| limit | 1.2 | 1.3 | | 0.5 | | 3 | 97 |
| `small+hulls`, no allowance | 2.70 | 1.83 | 1.33 | 1.5 | | 11.3 | 88.3 |
| the first allowance | 0.59 | 1.44 (1.90) | 1.74 | 1.8 (2.5) | 0.8 | 3.0 (4.5) | 97.9 (96.6) |
| now | 0.58 | 1.29 (1.39) | 1.65 | 1.5 (1.8) | 0.7 | 2.5 (3.0) | 98.5 (97.1) |
| `bay+traffic`, the first allowance | 0.65 | 1.35 (1.50) | 1.61 | 1.9 (2.7) | 1.5 | 3.8 (4.7) | 96.1 (94.7) |
| now | 0.60 | 1.27 (1.35) | 1.57 | 1.7 (2.1) | 0.8 | 2.4 (3.7) | 97.7 (96.5) |
| `small+real`, no allowance | 2.66 | 1.74 | 1.35 | 3.3 | | 12.8 | 86.4 |
| the first allowance | 0.72 | 1.48 (1.67) | 1.72 | 3.7 (4.4) | 1.7 | 5.2 (7.6) | 95.9 (95.2) |
| now | 0.65 | 1.32 (1.39) | 1.73 | 3.1 (3.6) | 1.3 | 4.5 (6.7) | 97.3 (96.4) |
| `harbour`, no allowance | 1.88 | 1.75 | 1.76 | 2.5 | | 10.3 | 85.2 |
| the first allowance | 0.57 | 1.54 (1.99) | 2.14 | 2.7 (4.0) | 1.5 | 5.5 (6.7) | 94.7 (90.2) |
| now | 0.57 | 1.38 (1.61) | 1.73 | 2.5 (3.1) | 1.0 | 4.4 (5.4) | 96.5 (95.4) |

| Autoferry, revision 0 | ANEES | missed beyond the radar's | doubled | changes of id | RMSE |
| --- | --- | --- | --- | --- | --- |
| limit | 1 | 1 point | 4% | 6 | |
| 901194a | 1.43 | 2.2 | 13% | 10 | |
| the first allowance | 0.76 | **1.02** | 0% | 4 | 7.3 m (the radar alone: 8.6) |
| now | 0.75 | −1.2 | 0.4% | 1 (5 in the final) | 7.3 m |

This recording is no blind test. The rule for boats, and that a boat is not the wake of a later one, were written while looking at it.
The misses went with a rule that was set on simulated craft.

## What is missed, and why
We classed each missed second by the track that held the vessel's reports. In points of all vessel-seconds, on `harbour` and `bay+traffic`, seeds below 5, part of the way through this work:

| cause | at first | then | |
| --- | --- | --- | --- |
| moored boats 15 to 35 m apart, in one group | 0.87 | 0.85 | often only the sharpest radar tells them apart. Not mended |
| boats under way, taken for one hull | 0.46 | 0.26 | see *Pieces* |
| a dark craft taken for part of a ship | 0.44 | 0.32 | |
| a dark ship and its broadcasting tug, as one track | 0.58 | 0.46 | the tug's broadcast joins the ship's echoes, or passes for the ship's false one. Not mended |

## How the causes were found
We summed NEES and squared error by kind of vessel, and by whether a track was its vessel's main one, and then read the worst
vessels of the largest sums. Of an ANEES of 1.7, 0.7 came from misdescribed ships, 0.15 from lost tracks of fast craft, and 0.15 from
the ends of dark long ships. Honest ships' main tracks were already right.

## Lost tracks (`reckoning.go`)
Most gross errors were not ours to begin with. A radar loses a craft that turns at 40 knots, and carries the track straight on for 20 s
with an existence of 0.99 and a sigma of 45 m, until it is 900 m off. Few sites send `seen_ms`. But a report with exactly the last
one's velocity and a wider ellipse has not been measured. From then on we allow for a turn, at a rate that grows with the square of the speed.
That took `small+real` from 22 gross errors a run to about 1. The rest needed three things together, which we did not measure apart: one echo after a long gap makes up for only
part of it; old fixes of fast craft are widened too; and so is a fast track's lag. Lowering the existence of such tracks cut false ones from 1.5 to about 1.25%, with no more missed.

What is left is a lost track that clutter goes on feeding: 2 seconds in seeds 1 to 8 of `small+real`, where the oracle is as wrong.

Allowing 1 s of lag at every speed put `echo` over its limits of area and error. The lag now counts only for the fastest.

## Misdescribed ships (`hull.Misplaced`)
A transponder may give no size, another ship's, bow for stern, or a heading that is out. Its centre was then up to 120 m off, with a sigma of 4 m.
We average the way from the stated centre to the radars' echoes, and ask by Bayes' rule whether the description is wrong. The broadcast is widened
by that chance times the error, and fusion turns to the radars by itself. The main tracks of such ships over 50 m went from an ANEES of 13–22 to 2.
Where no radar can check, the prior chance is allowed for. Over 6 knots the course overrules a heading that is 30° from it.

- **Moving the broadcast towards the echoes** was not built. One radar that is out, or hostile, could then move every ship.
- **Widening it in association too** read an error of 1.4 to 1.5, against 1.3 to 1.4 with this and two smaller changes. The group drifted off to a neighbour's echoes, which confirmed the doubt.
- Counting the echoes' scatter as noise, and averaging over 50 s in place of 20, changed nothing.

## Pieces of a hull (`pieces.go`)
Radars split long hulls, and the pieces are fused, so that two ends give the middle. **Our worst mistake** was to let a dark vessel's length, learned from the scatter
of its pieces, decide what else was a piece. Two boats 100 m apart became a 350 m ship, which then took in more. Limits on that growth only slowed it: the wrong
hosts of small boats still had a median length of 350 m. Now a learned length has no say. The evidence is where the sites that see only *one* track have it: between
the two for a hull, and on one of them for two craft. The odds are averaged over 8 s.

We listed a million neighbouring pairs with their truth, and fitted on four runs and tested on two. Boosted trees on every feature that we could think of were
only 7 to 15% better, in log loss, than a logistic regression on ten. So one pair says little more, and the factors only move along a curve (`harbour`, seeds 1 to 4):

| | missed, % | long ships doubled, % |
| --- | --- | --- |
| the first allowance | 2.78 | 4.9 |
| **kept** | 2.56 | 3.1 |
| a site that sees one counts for less, and its place for more | 2.19 | 4.6 |
| lying to the side, or in a crowd, counts for more | 2.17 | 4.9 |

Three plain defects were worth more than any factor. Long ships doubled, or inside, are again for `harbour`:
- **A still ship took its axis from the noise in its course.** It now comes from the echoes' scatter: doubled 5.7 → 5.2%, inside 96.2 → 97.1%, together with allowing for a wrong compass at anchor.
- **Two ends of equal rank were never joined,** and came apart when their ranks changed places. They now keep their roles: 4.4 → 3.2%.
- **One feed's second track near a vessel was hidden for ever.** After 15 s clear of it, it is a craft. This is what mended Autoferry.

A track that may be a piece is widened towards the rest. An antenna said to be exactly amidships is doubted sooner. That suits a fault of our simulator's, but
costs little: of 235 real ships over 60 m, five say so, and none over 85 m. Doubting all ships more cost 5% of area, and covered no more.

**Boats.** The real lidar tracks a boat's bow, stern or wake apart, 10 to 25 m from the rest. One feed's track within 30 m of a vessel that more sites see
is put to the same vote, however it moves. Only hiding such tracks left ANEES at 1.07, since the hidden one was often the better. Fusing them gave 0.96, and taking in the wake 0.7.

## Built and deleted
- **The same vote inside association:** no better (4.3% doubled without it, about 4.5% with).
- **Moving a site's two ends to their midpoint** before fusing: the error rose from 1.41 to 1.45. Widening them gained 0.01.
- **Giving a piece its host's length,** in case it outlives it: more doubles, and up to a quarter more changes of id.
- **Multipath,** as a lone track behind a ship on its radar's bearing: false tracks fell from 2.0 to 1.9%. The longest-lived false tracks were clutter carried on.
- **Judging whether hulls show on a coast by the radars' offsets along them, less across:** it resists spoofing, but read points as hulls, and doubled their area.
  So spoofing many ships can still make a coast of points seem solid: `small+spoofed` reads an error of 1.05, where it read 0.82.
- **Taking a vessel of unknown size to be 70 m long:** one more point of long ships inside than at 40 m, for half as much area again on dark vessels. We took 30 m.

## Where no radar can check
`quiet` has 6 to 8 times the oracle's area. Its ships are points that state a length, and not where the antenna is; we allow for its being towards one end.
To the receiver they look just like real ships from a feed that gives only lengths. Seeds 1 to 3:

| | points: area | real ships: area; ANEES | real ships, lengths only: ANEES; long ones inside |
| --- | --- | --- | --- |
| **hulls assumed until radars show otherwise (kept)** | 5.7 to 8.1 | 1.4 to 1.7; 0.3 to 0.95 | 0.5 to 0.6; 97 to 100% |
| hulls only once radars show them | 1.0 | 1.0; 0.6 to **6.9** | **11 to 20; 9 to 20%** |

The second row is `share` returning `proven`, in `solidity.go`. We kept the first, since real ships are not points. Where radars see a few long ships,
as in `small`, `patchy` and `echo`, the assumption costs under 1% of area.

## Learning that there are no hulls (`solidity.go`)
The odds of hulls rest on three signs. These are their rates after 80 s, on 61 random coasts of 30 to 200 mostly dark vessels that two to six sites watch.

| sign | among points | among hulls |
| --- | --- | --- |
| a well seen vessel looks long | mostly none, and at worst 11% | mostly 5 to 35% |
| echoes scatter along the course more than across it, from -1 to 1 | about 0 | mostly 0.05 to 0.25 |
| a track lies in line with another, as a ship's ends do | 0 to 8% | 3 to 20% |

The second is the same for a site that is out of line or too sure, since that spreads both ways. With two feeds, one vessel in twenty looked long by chance when errors lasted,
and each made the next likelier. Two feeds must now scatter four times as much as they state.

Area over the oracle's in revision 0, for points on 14 km of sea that all the radars cover; the geometric mean of seeds 1 and 2. In each cell: bd2a8d3, aabb038, now.

| radars | 8 vessels | 30 | 100 |
| --- | --- | --- | --- |
| 1 | 1.0, 13, 10 | 1.0, 15, 12 | 1.0, 16, 19 |
| 2 | 1.07, 2.5, 2.7 | 1.07, 2.4, 2.0 | 1.08, 2.5, 2.2 |
| 3 | 1.15, 1.23, 1.28 | 1.14, 1.25, 1.27 | 1.14, 1.15, 1.21 |
| 4 | 1.16, 1.17, 1.23 | 1.16, 1.16, 1.21 | 1.16, 1.16, 1.20 |
| 2, and 60% broadcast | 1.17, 2.2, 2.2 | 1.19, 1.25, 1.23 | 1.10, 1.14, 1.11 |

Those runs last two minutes, and two radars spend the first on learning.

**How a lone echo wanders** tells too little. Over 45 s, the variance of a track's speed was a median 0.26 of the stated one on points, and 0.56 on ships of over 250 m, whose trackers
raise their covariances to match. A quarter of those ships read no more than the median point. So one radar's dark vessels stay wide, however many there are.

## Real AIS
Sizes are sent only every six minutes, so one receiver can put a ship at its centre while another still has it at its antenna, 100 m off. Groups with one MMSI within
a hull's length are now one vessel, and share the size. A transponder that sends MMSI 0 is known by its status, and is never the ship beside it. A ship (it has a status)
that has not yet given its size gets the doubt of a 100 m hull; a class B boat stays sharp.
Two Danish transponders, 1,000 km apart, share an MMSI. Two tracks are right, and the scorer now allows them when different agents hear the two.

## Not tried
A radar's point lies towards the radar, by about half the beam. Correcting for that should cut the error on dark long ships, the largest that is left.
It needs to be known which radar first made a relayed track.
