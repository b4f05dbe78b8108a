# Ships are not points

**Outcome.** With real hulls the picture is no longer overconfident: ANEES fell from 1.9–2.9 to 0.6–0.8, and gross errors
from 34 a run in `harbour` to one in five runs. On the real radar and lidar ANEES is 0.76 and nothing is doubled. On three real
AIS recordings every MMSI has one steady track. **Still missed:** the error is 1.3 to 1.6 times the oracle's (limit 1.3); long
ships are doubled 3 to 6% of the time (3%) and inside their ellipses 94 to 97% (97%). It was bought with ellipses a quarter larger, and in
`small+real` with more changes of id (12 to 15 a vessel-hour) and more wrong MMSIs (0.16 to 0.6%; on the seeds that we tuned on, 0.09 to 0.18%).

Revision 0, mean of seeds 101 to 105, on which nothing was tuned; the worst seed is in brackets. *Before* is the rebuilt
tracker just before commit 12b4bfc. For 901194a see [simulated-ships](simulated-ships.md).

| | ANEES | gross | error / oracle's | area / oracle's | missed, % | long: doubled, % | long: inside, % |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `bay+hulls`, before | 2.86 | 0 | 1.69 | 1.29 | 0.62 | 13.7 | 87.4 |
| now | 0.63 (0.70) | 0 | 1.26 (1.32) | 1.56 | 0.62 (0.79) | 3.1 (4.0) | 97.2 (96.4) |
| `small+hulls`, before | 2.70 | 0 | 1.83 | 1.33 | 1.5 | 11.3 | 88.3 |
| now | 0.64 (0.71) | 0 | 1.48 (1.90) | 1.72 | 1.7 (2.6) | 3.4 (5.0) | 97.2 (95.6) |
| `small+real`, before | 2.66 | 1.0 | 1.74 | 1.35 | 3.3 | 12.8 | 86.4 |
| now | 0.77 (0.83) | 0 | 1.43 (1.65) | 1.73 | 3.5 (4.0) | 5.2 (6.9) | 95.4 (94.5) |
| `harbour`, before | 1.88 | 34 | 1.75 | 1.76 | 2.5 | 10.3 | 85.2 |
| now | 0.62 (0.66) | 0.2 (1) | 1.55 (1.99) | 2.21 | 2.7 (3.8) | 6.1 (6.8) | 93.7 (90.8) |

The finals are alike, with up to 8% more error against their oracle, and no gross one. On every seed, tugs and shadowing craft are inside over 98% of the
time, and under 3% of long ships are flagged. On `bay` and `strait+labels` (seeds 1 and 2), where vessels are points, area rose by
0.5% and error did not move. In the second, doubles went from 0.13 to 0.15% and late changes of id from 0.45 to 0.65 an hour, with other work landing in between.

| Autoferry, revision 0 | ANEES | missed beyond the radar's | doubled | changes of id | RMSE |
| --- | --- | --- | --- | --- | --- |
| limit | 1 | 1 point | 4% | 6 | |
| 901194a | 1.43 | 2.2 | 13% | 10 | |
| the rebuilt tracker, at first | 1.35 | 0.7 | 15% | 7 | 9.6 m |
| now | 0.76 | **1.02** | 0% | 4 | 7.3 m (the radar alone: 8.6) |

That is one boat-second too many missed; the final meets all four. We looked at this recording while writing the rule for boats
below, so it is no blind test of that rule.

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
Before, anything within a known hull was swallowed, and nothing else. Now the sites vote, as they do on any two groups, but a site that sees two counts for little, since
radars split long hulls often. Pieces are fused, so that the two ends give the middle, and their scatter gives a dark ship its length, which is then forgotten slowly.
Each term trades doubled ships against swallowed craft (`small+real`, seeds 1 to 6, each against the code of its time):

| change | long ships doubled, % | dark vessels missed, % |
| --- | --- | --- |
| a site splits 10% of hulls, not 30% | about 4.5 → 11.0 | 7.4 → 5.7 |
| a site whose track of a ship stays in its middle is not splitting it | 4.0 → 5.7 | 7.1 → 6.0 |
| a track that has been shown for 15 s is likelier its own vessel | 5.2 → 5.7 | 6.6 → 6.0 |
| a piece is likelier to stay one | 4.0 → 3.2 | 7.0 → 7.2 |
| a still ship leaves no room for another | 4.0 → 3.2 | 7.0 → 7.2 |

**Our worst mistake:** the first version doubled `harbour`'s misses, to 5.2%, which `small+real` did not show. A row of moored boats scatters like a
hull; the hull's wider gate took in more boats, and it grew. Now a stated length can grow 2.5 times at most, and a still vessel in a crowd needs far more evidence.
The price is that a dark ship anchored among others is often doubled. Many of the remaining misses are vessels whose hulls overlap, which the simulator allows.

**Boats.** The real lidar tracks a boat's bow, stern or wake apart, 10 to 25 m from the rest. One feed's track within 30 m of a vessel that more sites see
is put to the same vote, however it moves. Only hiding such tracks left ANEES at 1.07, since the hidden one was often the better. Fusing them gave 0.96, and taking in the wake 0.7.

## Built and deleted
- **The same vote inside association:** no better (4.3% doubled without it, about 4.5% with).
- **An anchored ship's axis from its echoes' scatter:** 0.2 points fewer doubled, and a tenth more changes of id.
- **Multipath,** as a lone track behind a ship on its radar's bearing: false tracks fell from 2.0 to 1.9%. The longest-lived false tracks were clutter carried on.
- **Judging whether hulls show on a coast by the radars' offsets along them, less across:** it resists spoofing, but read points as hulls, and doubled their area.
  So spoofing many ships can still make a coast of points seem solid: `small+spoofed` reads an error of 1.05, where it read 0.82.
- **Taking a vessel of unknown size to be 70 m long:** one more point of long ships inside than at 40 m, for half as much area again on dark vessels. We took 30 m.

## Real AIS
Sizes are sent only every six minutes, so one receiver can put a ship at its centre while another still has it at its antenna, 100 m off. Groups with one MMSI within
a hull's length are now one vessel, and share the size. A transponder that sends MMSI 0 is known by its status, and is never the ship beside it. A ship (it has a status)
that has not yet given its size gets the doubt of a 100 m hull; a class B boat stays sharp.

## Not tried
A radar's point lies towards the radar, by about half the beam. Correcting for that should cut the error on dark long ships, the largest that is left.
It needs to be known which radar first made a relayed track.
