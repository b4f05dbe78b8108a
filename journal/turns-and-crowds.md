# Turns, crowds and changes of id

**Outcome.** A hard turn no longer doubles a vessel or leaves a sure track hundreds of metres off, and crowds show far fewer vessels twice.
Late changes of id fell where they were worst, and **still miss their limit in most scenarios.** The commits are 0a893d6, 935554c, 0a9988b, 278e471 and d9440cc.

## How we knew
We wrote a throwaway generator that shares no code with the simulator. Its sites state an exact covariance over slow or white errors, or run a plain Kalman filter.
They skip reports, and swap and reuse labels. One receiver sends each fix once, the other reckons it on. A tenth of its craft are fast and turn hard. It showed up to 95 gross errors
in a run where our own scenarios had none. We then had the scorer sort every change of id, double and miss by cause, and mended the largest first.

| cause | where | what mends it |
| --- | --- | --- |
| After a turn an old fix runs straight on, takes the weight or leaves as a second vessel | 9 in 10 of the generator's doubles | the newest measurements give the velocity, and older ones are widened by the difference (`turn.go`) |
| A fix that was sent once was trusted far more than the same fix reckoned on | its gross errors | both age alike |
| A broadcast sits on its neighbour's echoes for minutes, since its copies hold each other there | wrong MMSIs, and pairs with one vessel missed | the echoes are exchanged all at once (`exchange.go`) |
| The id of a vessel that one site sees went to any track of that site | two radars and a marina: 14 late changes an hour | a lone track is slow to leave its group, and the vaguest site gives way first |
| One skipped report counted as "this site sees only one" | the same | two tracks that overlapped in time are two |
| The live memory took up every passing mix-up of the final's, and two vessels could steal one id in turn each second | revision 0 had 2 to 4 times the final's late changes | an established vessel holds its id until the final has differed for 11 s |
| Tracks left over in a crowd make a group of their own | `foreign-dense`, `foreign-vague` | [existence](existence.md) |

## Results
Revision 0 of commit d9440cc on the worst seed, with commit 725d5d3's in brackets. Our scenarios had seeds 201 to 203, and the generator two seeds; nothing was tuned on either.
The changes to hulls and to the audit of the same morning are in these figures too. *Dark error* is over the oracle's, in the strait, and ids are changes a vessel-hour.

| scenario | ANEES | gross | area | dark error | missed % | doubled % | false % | wrong MMSI % | ids | late ids |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `foreign-dense` | 0.45 (0.47) | 0 (3) | 1.18 (1.22) | 0.96 (1.02) | 0.79 (0.71) | 2.09 (4.54) | 0.02 (0.03) | 0.30 (0.84) | 24.2 (32.4) | 4.5 (8.7) |
| `foreign-vague` | 0.56 (0.57) | 0 (0) | 1.38 (1.24) | 0.91 (0.91) | 1.42 (0.91) | 1.21 (3.04) | 0.06 (0.05) | 0.05 (0.04) | 4.5 (10.3) | 2.9 (7.1) |
| `strait+labels+makes` | 0.52 (0.57) | 0 (0) | 1.26 (1.16) | 0.83 (0.83) | 0.25 (0.25) | 0.35 (0.51) | 0.05 (0.07) | 0.20 (0.19) | 27.2 (27.8) | 1.2 (1.8) |
| `strait` | 0.38 (0.38) | 0 (0) | 1.14 (1.14) | 0.83 (0.84) | 0.06 (0.07) | 0.10 (0.11) | 0.01 (0.01) | 0.03 (0.04) | 0.8 (0.9) | 0.6 (0.5) |
| `patchy` | 0.56 (0.57) | 0 (0) | 1.46 (1.12) | 1.24 (0.99) | 0.19 (0.17) | 0.09 (0.10) | 0.33 (1.23) | 0.01 (0.01) | 0.5 (0.5) | 0.3 (0.4) |
| `foreign-few` | 0.60 (0.60) | 0 (0) | 1.03 (1.03) | 0.95 (0.94) | 0.36 (0.26) | 0.35 (0.26) | 0.24 (0.35) | 0.21 (0.16) | 6.3 (7.7) | 5.8 (6.7) |
| `bay` | 0.32 (0.31) | 0 (0) | 1.14 (1.14) | 0.77 (0.77) | 0.06 (0.06) | 0.08 (0.07) | 0.03 (0.05) | 0.02 (0.02) | 1.5 (1.5) | 0.3 (0.2) |
| `foreign-trackers` | 0.47 (0.47) | 0 (0) | 1.31 (1.32) | 0.84 (0.84) | 0.17 (0.23) | 0.22 (0.56) | 0.11 (0.18) | 0.05 (0.06) | 3.3 (3.4) | 0.4 (0.6) |
| `echo` | 0.38 (0.37) | 0 (0) | 1.17 (1.17) | 0.83 (0.83) | 0.12 (0.12) | 0.12 (0.12) | 1.03 (0.98) | 0.03 (0.02) | 22.5 (21.1) | 2.5 (1.1) |
| `solent` | 0.31 (0.32) | 0 (0) | 1.28 (1.22) | 0.89 (0.90) | 1.61 (1.76) | 1.76 (1.93) | 2.27 (2.37) | 1.43 (2.60) | 11.9 (13.3) | 11.9 (13.1) |
| generator: slow errors | 0.60 (1.11) | 0 (79) | 1.20 (1.20) | 0.81 (0.81) | 0.34 (0.36) | 0.19 (0.70) | 0.13 (0.08) | 0.26 (0.50) | 29.9 (33.0) | 1.4 (2.0) |
| generator: Kalman filters | 0.58 (0.83) | 0 (74) | 1.17 (1.19) | 1.34 (1.48) | 0.04 (0.03) | 0.25 (0.32) | 0.18 (0.15) | 0.26 (0.41) | 0.6 (0.5) | 0.4 (0.3) |
| generator: white errors | 0.55 (0.65) | 0 (21) | 1.16 (1.17) | 0.81 (0.80) | 0.03 (0.05) | 0.02 (0.28) | 0.24 (0.16) | 0.50 (0.64) | 0.8 (1.1) | 0.3 (0.2) |
| generator: mixed | 0.51 (0.65) | 0 (21) | 1.17 (1.18) | 0.84 (0.84) | 0.09 (0.05) | 0.04 (0.43) | 0.21 (0.17) | 0.50 (0.58) | 0.9 (1.2) | 0.4 (0.5) |
| generator: two radars, a marina | 0.77 (1.03) | 0 (49) | 1.17 (1.18) | 1.05 (0.99) | 0.59 (0.91) | 0.37 (0.70) | 0.11 (0.44) | 0.18 (0.14) | 4.4 (26.6) | 4.1 (23.9) |
| generator: receivers only | 0.91 (1.33) | 3 (95) | 1.16 (0.99) | 1.00 (1.01) | 0.00 (0.00) | 0.00 (0.00) | 0.00 (0.00) | 0.00 (0.00) | 0.0 (0.0) | 0.0 (0.0) |

The first two commits cost 2.7% and 1.7% more for `coastpic fuse` on the strait. We did not time the later ones, which mostly delete.

**What got worse, and what it bought.** A leftover group is sometimes the only track of a dark vessel, so `foreign-vague` misses more. Waiting out a cluttered site's new tracks
makes `patchy` miss more dark vessels, for a third as many false tracks; on seeds 101 to 103 it missed 2.5% of them in place of 1.8%. `echo`'s late changes (a handful among 110 vessels)
and `solent`'s in the final (13.3 for 9.0) rose, and bought nothing.
`patchy`'s area had risen before these commits. Its dark error and `foreign-vague`'s area rose between two of them, in the stretch that holds the audit's 7fc3bc9. [Most of that has since been had back.](price-of-doubt.md)

**What is left.** Most late changes are between two vessels closer than the sites resolve. The sites' own trackers pass from one to the other, and the scorer, which goes by who fed the weight, counts two changes
though neither of our tracks has moved. The gross errors that we read in `foreign-dense` are the same effect: a leftover group in the first seconds, with a third of its weight on a camera's track of a vessel 600 m away.
Early changes still depend on whether the first site is slow ([tracker](tracker.md)).

## Tried, and dropped
- **A smoothed memory of each vessel's place, as one more voice in its group.** It halved late changes in the marina, but held wandering trackers on the wrong neighbour (`foreign-few` missed 0.39% for 0.28%),
  and doubled more turning craft. Holding only a lone group against its last place gave 3 to 10% fewer late changes than plain loyalty, for 30 more lines (0a893d6).
- **Making an old fix the guest of the echo that it has left.** It worked, and `turn.go` then made nearly all of it needless.
- **Weakening the vote against a pair that one site has long held apart.** Misses in `harbour` stayed at 2.7%, and large ships were doubled more.
- **A site's record for clutter that fades only on new evidence.** It was a little better, but a few brief tracks then hid a quiet site's next ones for good. For the same reason
  the record counts for less against a track with a sharp velocity.
- **Drawing a relayed copy to the group of its original** (935554c). It helped the strait on the seed that we tuned on. But moored boats all state the same velocity, so unrelated tracks often
  look like copies: in a test marina it changed 132 ids in place of 8.
- **Judging copies by their cleanest site** took `echo`'s false tracks from 0.2% to 0.7%.

## Every rule, switched off
We switched off 66 rules, one at a time. Of those that no test caught, we scored the tracker without 19. Six changed nothing or did harm, and were deleted: the broadcast's extra say in the consensus,
a penalty for passing on another MMSI, keeping a lone track from becoming a double, a stricter look at groups of few sources, a guard in the exchange, and a check of the MMSI before taking the final's id.
So was the rule by which an id followed its broadcast to a neighbour, which the exchange replaces.

Sixteen of those that we tried then failed no test in `tracking`. **Each now has a test that we saw fail without it**, most of them in `neighbours_test.go`:
- in the vote: that a receiver which hears one of two has no say (two places), that copies share the vote for one, and which group survives a merge;
- in the assignment: the wider gate for a vague source, a skipped track keeping its place, an MMSI that others pass on, the sharpest going first among new sources, close ties going first, and the limit of three labels;
- in the exchange: the other group's broadcast, and an operator's split;
- in naming: three rules about which id stands; and a new ship teaching nothing about hulls.

We had not noted which three rules of naming those were, so we switched off 22 conditions in `name.go`. Twelve went unnoticed, not three, and all twelve now have tests.
Four of the new tests hand the live memory a final from another run, which is the shortest way to make the two disagree.

Most of these rules decide only near a threshold, so a scene picked by eye misses them. We ran each scene over a range of distances, with the rule and without, and set the test
inside the band where the two differ. Some bands are only 4 to 8 m wide, so a retuned constant can move one off its test. Such a test shows that a rule acts as meant, not that it earns its keep. Two rules cut both ways:
- **Close ties going first** helps in a loose crowd and can harm in a tight one. Two radars join a third over a grid of 300 boats, with sigmas of 10 m. A second later all 300 have their own three tracks
  at 85 m apart, against 202 without the rule; but at 45 m it is 129, against 198. Probably the neighbours' ties then count as close too.
- **The limit of three labels** shows 8 boats of a raft of 9 after two seconds, in place of 4, when they lie 50 to 70 m apart around one vague track. With that track twice as vague, and 75 m, it shows 4 in place of 7.
