# Association: strands, clusters and a vote

**Outcome.** Each site's tracks are followed from scan to scan with the label only as a hint. They are regrouped every second, but only in the
small clusters where something is in question. With untrustworthy labels (`bay+labels`, seed 1, revision 0) wrong MMSIs fell from 1.5% to 0.08%,
doubles from 0.28% to 0.12%, and late changes of id from 2.7 an hour to 0.9. [The earlier design](superseded/association.md) trusted labels.

## Strands
A report continues the strand of its own label unless another is five times closer, in the two reports' own covariances. "Close" is measured
against the site's **jitter**: how far its tracks usually move. A Kalman filter hardly moves, so a swap between vessels 35 m apart is plain. A generator
that draws a new error for every scan moves a great deal, and then its labels are simply believed. Ten times in place of five missed more dark
vessels (0.17% against 0.05% on `small+labels`).

A wrong stitch is cheap, since association looks at the strand again in the same second.

## Clusters
Reassigning one site after another converges; reassigning all at once does not, because two sites swap together and stay crossed. But one after another
is serial. So a first pass, on all cores, ties together the groups that some source might move between, and each cluster is solved apart.
A cluster has a limit of size, which bounds the work on any crowd.

Our first limits were wrong in an instructive way. A source was compared with the first 64 groups of its cluster, near or not. In the first second of a
vague, crowded coast that doubled a tenth of the vessels, and the final took ids from the doubles. Only a test with textbook errors showed it.

## The vote
Whether two close groups are two vessels is decided as before, by the sites' vote. We tuned it again, on five scenarios with 2 or 3 seeds each.
The figures are sums over the scenarios and over revision 0 and the final, so only their changes mean anything.

| | missed | doubled |
| --- | --- | --- |
| the earlier constants | 1.58 | 3.53 |
| a site that sees only one counts −1.7, not −1.2 | 1.82 | 2.53 |
| still vessels are not presumed to be two | 1.62 | 2.47 |
| a split needs log odds of 2.5, not 1.5 | 1.63 | 2.51 |
| distance counts for more | 1.58 | 2.93 |
| **part of each of the last three** (kept) | 1.66 | 2.34 |

Nearly all that is left is moored pairs 15 to 25 m apart, which the sites' own trackers mix up.

## Loyalty
The design's prototypes found that evidence kept for each link bought nothing, so we began with a fixed bonus for staying. With three vague sites and
honest labels that swapped up to 3 ids an hour, where the old tracker swapped none. The bonus now grows for 8 s, which gives none again. It does not grow for
vessels that lie still: there it held trackers on the neighbour that they had wandered from, and doubled half as many again.

## Doubt
| how doubt widens a source | wrong MMSIs, `foreign-trackers`, revision 0 |
| --- | --- |
| by the odds of its second-best assignment (never committed) | 0.24% |
| **by how close a neighbour is, whatever the assignment** | 0.10% |
| both | 0.09% |

The assignment can be certain while the site's tracker has itself been following a mixture of the two vessels. On dark vessels the same widening
cost over 10% of area where sites are vague, for nothing that we could measure, so there it is slight. Beside a broadcast it is strong, and costs little,
because it moves the gains to the broadcast. Letting a broadcast count as three times sharper than the middle source halved wrong MMSIs again, until the exchange of echoes made it needless.

## Crossings
`foreign-dense` had gross errors on honest sites (over 500 m off, with a NEES over 100). All that we read were of one kind. A camera's track is 150 m long and 8 m wide,
and in a crowd it lies across the tracks of other vessels. Leftover tracks of three or four vessels then make a group of their own. Each is honest, but the rule is safe only
for reports of one vessel, and their intersection was a 20 m ellipse where no vessel was.

Such a group is usually new, or unseen by the other sites. So a group without a broadcast that is either, and that has another vessel within reach of its sources, is widened
by up to half of the spread that it would have if only one source were right (now in `leftover.go`). The false track is still shown, but no longer claims to be sharp.

| `foreign-dense`, gross errors in revision 0 and the final | before | after |
| --- | --- | --- |
| seeds 1 to 3, on which we tuned (after: with one constant at 0.2, since rounded to 0.25) | 26 and 19 | 1 and 3 |
| seeds 4 to 6 | 15 and 5 | 0 and 1 |

On seeds 4 to 6 the share inside the 99% ellipse rose from 99.3% to 99.7%, and the area of dark vessels in the strait by 1.5%. On seeds 1 and 2, area rose by under 0.1% in `bay`,
0.3% in `strait+labels` and 0.6% in `small+real`, with as many missed and doubled as before. **The limit of no gross errors is still missed**, and we have not explained the last few.

- Counting all silence, with none excused by the feeds that do report, made the dark vessels' area in `foreign-dense` 1.6 times the oracle's: in a crowd some site always misses a real vessel.
- Silence without newness left a third to a half more gross errors. Presuming that a site sees where nothing is known of its view changed nothing.
- **Hiding crossings trades doubles for misses,** so we did not. `judge.go` ignores silence from 3.4 feeds on. With no such limit, `foreign-vague` (seed 2, revision 0) doubled 1.3% in place of 3.8%,
  but missed 3.2% of dark vessels in place of 1.3%. A milder form gave 2.3% and 1.8%. `foreign-dense` hardly changed with either.
- The longest-lived false tracks in `patchy` (seed 1) are not crossings. They are one site's clutter, or copies of it, shown for 11 to 19 s. We left them.

## Tried, and dropped
- A penalty for joining a vessel that nobody reports any more changed nothing.
- Reviewing sound links every 5 s in place of 3 saved little, and cost 7% more late changes of id.
- Letting the older id always win a merge changed nothing.

We then switched off 75 rules, one at a time, to see whether a test failed. For the 48 that none caught we wrote a test, or first scored the tracker without the rule.
Four changed no figure by more than about 1%, and were deleted: leaving a source's copies out of the consensus that it is held against; slack for trackers that lag a fast
craft; a bonus for merging two groups with one MMSI; and letting a broadcast outvote the other strands for the final's id. The one that mattered most was the
least likely: which half of a split keeps the id. Without it there were 15% more late changes. [A later pass](turns-and-crowds.md) added some rules and deleted others. At this one, six small rules had no test of their own:
the broadcast's edge in the consensus, the wider gate for a very vague source, close ties going first, a lone track never becoming a double by reassignment, the older id winning over a new group's,
and the extra doubt of a cluttered site's unsure tracks.
