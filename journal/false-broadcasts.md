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
