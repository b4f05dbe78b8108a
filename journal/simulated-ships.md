# Making the simulator show what it hid

**Outcome.** Commit 901194a passed on our scenarios and failed on other people's data. The simulator now has
untrustworthy labels, real hulls, quiet coasts and hostile sites, and that commit fails on them in the ways that were
reported, with one exception: **no scenario yet shows its tracks pinned kilometres from their vessels.** The earlier
scenarios' recordings are unchanged, byte for byte (all 29 compared, on seed 5, for their first 3 to 75 s; `demo` before it gained incidents).

**Problem.** Our vessels were points, our labels were steady, and every coast was busy. The tracker was tuned on
just that, so the scores could not show what it assumed.

## What 901194a does
Revision 0, least to most of seeds 1 to 3, from `coastpic score --scenario S --program` that commit's build.

| scenario | what goes wrong | on independent data |
| --- | --- | --- |
| `strait`, the control | 0.1 to 0.2% doubled, 0.1% disputed, 0.2% wrong MMSI, 1.5 to 6.9 id changes a vessel-hour | |
| `strait+labels` | 0.4 to 0.6% doubled, 0.4 to 1.3% disputed, 2.7 to 4.7% wrong MMSI, 10 to 12 id changes; 0.4 to 0.7% of dark vessels missed | 1% doubled, 6 to 9 changes, 2 to 3% of dark vessels missed |
| `bay+labels+makes+long` | 4% false, 0.5 to 1% doubled, 4 to 8 id changes | |
| `patchy` (6 seeds) | 3.5 to 13% disputed, with nobody lying | up to 4% |
| `bay+hulls` | ANEES 2.0 to 4.0; of long ships 57 to 70% doubled and 17 to 20% flagged; inflations of 67 to 123 | ANEES 2.3 to 3.0; a quarter doubled; 25 to 90 |
| `bay+traffic` | the same, with 3 to 4% missed and up to 85 gross errors | |
| `harbour` | ANEES 1.4 to 3.2, 5 to 7% missed, 10 to 19% wrong MMSI, 72 to 141 id changes | |
| `quiet-drift` (8 seeds) | on 4, bystanders are inflated 5,700 to 32 million times; on 1, 35% of ships are missed | millions of times |
| `quiet-buoy` (8 seeds) | on 2, inflated 80,000 and 1.7 million times. The control, `quiet`, reads 1 on all 8 | the same |
| `bay+makes+dark+pull` | a pulled vessel misleads 7 to 71% of the time | held 50 m off |
| `bay+drag` | a track dragged over 150 m misleads 93 to 99% of the time | about 90% |
| `bay+ghost` | ghosts are unflagged for 99 to 100% of their lives | 94 to 98% |
| `small+spoofed` | spoofed broadcasts are flagged 79%, 3% and 3% of the time | 1 to 4% |
| `small+veto` | 21% of all vessel-seconds are missed | every victim |
| `small+heap` (seed 1) | three scans raise 50 s of fusing from 0.4 to 125 core-seconds, on a busy machine | 13 to 30 s a picture |
| `attack-pair` | vessels left alone get inflations of 420 to 1,600; ANEES up to 4.3 | the honest site suspected |
| `bay+hulls+mixed` | ANEES 1.7 to 3.0 | |

Our hulls are harsher than the independent ones: with several radars, one of them is nearly always splitting a long ship.
We left that so. It copes, or nearly, with `bay+mixed` (ANEES at most 0.47 on 8 seeds), `bay+shadows`, `bay+pull` and `bay+spoofed` (81 to 87% flagged).

## Choices
- **Troubles come from mechanisms, not from noise added to reports.** Hulls become echoes, and the sites' own trackers
  follow those. So a split starts a new label a few turns late, and a merged tug's track coasts before it dies.
- **Each trouble is a variant with its own random streams,** so it combines with any scenario, and leaves the others' bytes alone.
- **The truth says which point of the hull each report follows.** That separates a site's error from the hull's, and lets a
  test hold the sites to honesty. On ships over 100 m, radars read ANEES 0.74 about that point and 10.5 about the centre, and
  broadcasts 0.89 and 64. The independent figures about the centre were 8 and 94. We tuned nothing to reach them.
- **Weaving craft are left to outrun the radars** (ANEES 8, with an error of 115 m): a tracker that coasts through a turn at 40 knots does that.

## Wrong guesses
- The first quiet coasts did no harm on 15 seeds of 15. Ships in the lanes sailed through the radar's cover, so the two
  sites had several more vessels in common than we meant. We now keep the fleet out, draw few boats more often than many,
  and give the radar the usual four patches of breaking water in place of one.
- We expected a 50 m pull to work anywhere. Beside radars that claim 10 m it misleads under 2% of the time. It needs dark vessels and vaguer
  radars, such as those that turn slowly.
- Spoofing an area is easy to flag while it holds a small part of a receiver's ships. In the small strait it holds many of them, and the receiver is blamed instead.
- A pilot boat 300 m off, fixed to its ship's frame, was whipped sideways whenever the ship turned. It now keeps the course on which it left.
- For the pinned tracks we tried gaps in radar cover, labels reused within a scan at up to 40 changes an hour, MMSIs on half
  of the radars, and receivers in relay loops. In 30 runs disputes rose to 16%, and there was no gross error. Gross errors do
  appear with `+traffic`, but we have not shown that they have this cause.
