# False broadcasts: the echo remembers

**Outcome.** In `attack-all` (seeds 1 to 4, revision 0), broadcasts spoofed by over 150 m are flagged 89% of the time, and the vessel is inside its ellipse 94%, against a
target of 95%. Honest vessels are flagged 0.4% of the time. A distress call is never doubted.

## The problem
The rebuilt tracker doubted a broadcast that radars did not see, if any dark vessel within 2 km moved like it. That failed both ways.
- **It missed over half of an area spoof.** Radars that pass on broadcasts counted as seeing them. And the suspicion was kept on the broadcast's own group, which jumps, breaks up as
  receivers miss messages, and passes over other vessels.
- **It doubted the honest.** Every moored boat moves like any other. In the demonstration, a distress beacon that no radar saw got an ellipse of 900 m.

## The design
The best evidence had been thrown away: a moment ago, this broadcast lay on that echo. So a group that radars see keeps a *bond* with the MMSI that lies on it. When the broadcast
turns up elsewhere, moving alike, it is listed with the echo at once. The older test of keeping station is left for broadcasts that were false from the first, and all that it does is to make a bond.

| means of seeds 1 to 3 | `attack-all`: flagged, inside, ANEES | `wrong-all`: ANEES, error ÷ oracle's | `patchy`: missed, flagged |
| --- | --- | --- | --- |
| as it was | 46%, 64%, 36 | 0.51, 1.53 | 0.19%, 0.51% |
| bonds; a report with an MMSI is no sighting; no doubt of a small boat unless surely under way | 86%, 86%, 8.0 | 41, 0.89 | **0.58%**, 0.77% |
| only a receiver's MMSI makes a bond, and only a relay's is no sighting | 85%, 86%, 8.8 | 41, 0.89 | 0.22%, 0.24% |
| under way by its stated speed; the firmest bond wins; a broadcast on another's echo flags both | 86%, 87%, 8.7 | 1.9, 0.89 | 0.24%, 0.25% |

The rest of the way to 94% came with the work on hulls. In `quiet-drift`, one radar against one drifting fix, ANEES fell from 14 to 0.24: nothing says which is right, so the ellipse reaches both.

## What failed
- **Letting a radar's own MMSI make a bond.** Radars pin MMSIs on the wrong track for minutes, and honest vessels were hidden behind their dark neighbours.
- **Asking that a small boat be surely under way.** A slow boat's fix is old, so its speed is never sure. One such spoofer, 2 km out, made a whole run's ANEES 41.
- **A bond that only fades.** An honest vessel that had been taken for a twin stayed hidden for two minutes after turning away. A bond now breaks seven times faster while the two move differently.
- **Letting a dragged track move faster and still be its vessel's.** It more than doubled the needless flags beside vague radars, whose tracks wander off by themselves.

## The price
For a while a moored boat that said it was under 20 m long was never doubted, since radars miss many honest ones. One that lied from the first was then believed.
We tried both ways, and took the exception out again (revision 0, mean of seeds 1 to 3; its last commit is 36c5b3c):

| | `wrong-identity` ANEES | `wrong-all` ANEES | `disputed` in `bay`, `patchy`, `small+real` |
| --- | --- | --- | --- |
| moored small boats believed | 1.51 | 1.74 | 0.10%, 0.19%, 0.34% |
| **doubted like others** | 0.31 | 0.36 | 0.10%, 0.19%, 0.35% |

Our simulated radars miss few moored boats. In a real marina more honest ones will be flagged and widened. That errs on the safe side, and is unmeasured.

`attack-all` still reads ANEES 5.4, with about 230 gross errors in a run. Those that we looked at are dragged tracks that had come loose from their vessels, mostly flagged as ghosts; and broadcasts that rode on
another vessel's echo for longer than a bond lasts. A pull of 50 m is neither refused nor flagged 2.6% of the time; it was 4.9% until a radar that outclaims all the others was held against them alone. A pull along the course
can still pass for a long hull: in a scripted case, one of 34 m moved the track by 32 m.

## False from the first, and still believed
**Partly mended.** Three seeds had hidden this. Over 50 seeds of `wrong-identity`, 13 had an ANEES above 1.1. In each that we followed, a vessel's broadcast was false from the run's first second, so it had no bond,
and it was shown hundreds of metres out with a sigma of 4 to 8 m.

The commonest cause was the excuse for tugs. An unseen broadcast was cleared if it lay within 50 m plus half a length of a vessel that moved like it, since radars take such a pair for one.
A false broadcast that falls in a lane often has such a neighbour, and keeps it for minutes. Now, under way, only a vessel within 40 m abeam clears it outright. One further to the side does so only while
fewer than five unrelated feeds miss the broadcast. Beyond that it is widened and flagged once a twin has kept station for 10 s. It is never hidden, since it may be a vessel after all.

| revision 0, on seeds not used to find or tune the rule | before | after |
| --- | --- | --- |
| `wrong-identity`, seeds 201 to 250: gross errors in all | 681 | 387 |
| the same: mean ANEES, worst ANEES, seeds above 1.1 | 5.9, 103, 13 | 2.4, 31, 11 |
| `wrong-all`, seeds 201 to 218: gross errors in all | 183 | 183 |
| `disputed` and area in `small+real` (301 to 306), `bay` and `patchy` (201 to 203) | | the same on every seed |

Two bolder rules mended more seeds, and flagged honest vessels in `small+real`. Letting no neighbour clear a broadcast under way took `disputed` from 0.50% to 0.64% on one seed of two. The 40 m rule without the count
of feeds raised it on four seeds of six, at worst from 0.50% to 0.83% in the finals. The count of five was chosen on those seeds, and it gives up a case that the bolder rules caught (seed 134).

**What is left**, with a seed of `wrong-identity` for each. The worst seeds of `wrong-all` (209: ANEES 10.7) were not looked into.
- **Too little silence** (16, 115, 120). Where radars are few, or are learned not to see, less than half a feed counts as missing the broadcast, and it is not suspected. In 120 a twin had kept station
  for 15 s, and the suspicion was dropped when the silence fell from 0.86 to 0.42. A standing suspicion should perhaps end only on a sighting.
- **A bond with itself** (137). A stray sighting, probably of the neighbour, gives the false broadcast's own group a firm bond, which clears it.
- **A false broadcast within 40 m abeam of another vessel, or moored beside one,** is taken for a tug.
