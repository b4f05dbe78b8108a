# False broadcasts and dragged tracks: cover every place, each by its probability

**Outcome.** A broadcast that is false from its first second is now seldom believed. Revision 0, on seeds that nothing was tuned on, with commit 725d5d3 in brackets.
The tracker and the hulls changed in between too.

| | seeds | worst ANEES | gross errors: in all, worst seed | seeds above 1.1 or with a gross error |
| --- | --- | --- | --- | --- |
| `wrong-identity` | 301 to 332 | 0.35 (22) | 0, 0 (171, 61) | 0 (7) |
| `wrong-all` | 301 to 332 | 0.49 (17) | **41, 25** (158, 50) | **3** (8) |
| `attack-all` | 301 to 308 | **1.35** (2.95) | 0, 0 (483, 210) | 1 (4) |

In `attack-all`, dragged tracks mislead 1.6% of the time at worst (3.1%). The price is area where radars leave gaps: `patchy` went from 1.10 times the oracle's to 1.17.

## The problem
The old code *decided* whether an unseen broadcast was suspect, by a chain of excuses: too little silence, a neighbour that might hide it, a small boat, a radar that once saw it.
Each excuse was right for most honest vessels. But one wrong "no" leaves a track a kilometre out with a sigma of 4 m, and a squared distance of 60,000 outweighs a whole run.
Every patch moved one threshold, and the next seed found another. The first version (901194a) did better mainly by having fewer excuses, and flagged more honest vessels for it.

## The design
Nothing is decided. Each dark vessel within 2.5 km gets a probability p of being the sender, and the covariance gains Σ p dd′, where d is the way to it. That is the second moment of the mixture about the claimed place.
An excuse now only makes p smaller, and **a wrong guess costs a squared distance of 1/p**: 30, say, and not 60,000. The ellipse points at the candidates, and is not round.
- **Silence** raises the odds, and a sighting or a firm bond lowers them. So do a neighbour that keeps station alongside, and other unseen broadcasts close by, as in a hidden harbour.
- **Keeping station** is judged by each vessel's slow mean velocity. That needs no memory of pairs, so all candidates are followed at once.
- **A dragged track is the same case reversed:** a track that others do not see, and nearby a vessel that its site lacks. It gets the same treatment.
- Only hiding a broadcast is still a decision (a *conviction*), since no ellipse can do it.

We tuned on `bay` with 24 spoofers, 19 of them from the first second. Each row adds to the one above.

| seeds 1 to 21 | mean and worst ANEES | gross errors a run | `patchy`: area |
| --- | --- | --- | --- |
| the chain of excuses | 11, 96 | 28 | 1.10 |
| probabilities; the log odds rise in step with silence | 2.1, 12 | 34 | 1.12 |
| they rise with its square root, so one silent radar counts for much | 0.45, 2.8 | 5 | 1.31 |
| slight odds are dropped; hidden harbours; means weighted by precision; relays count as a little silent (53bdd29) | 0.33, 0.91 | 0.6 | 1.19 |

### What failed
- **A plain mean of velocity.** A new track's first speeds are wild, and put the true sender 1 m/s out for half a minute.
- **Leaving out radars that pass broadcasts on.** Nothing shows whether they see the vessel too. It saves 0.07 of area in `patchy`, and three seeds of four that we knew to be hard read up to 23.
- **Searching exactly 2 km.** One spoofer was 2,010 m out, and its seed read 49. With 3 km `patchy` read 1.23, so it is 2.5 km, and far candidates count for less.
- **Letting a bond fade while many radars are silent.** It changed nothing that mattered.

### What is left
- **A false broadcast that lies on another vessel,** or at one end of a long hull, is borne out by radars, and is believed. That is the 1.35 above. With real hulls and 24 spoofers, one seed of four read 19.
- **An old fix of a fast craft, carried on by a multiplying loop** after the vessel changed its MMSI, gives 40 of the 41 gross errors in `wrong-all` (seeds 321, 331). Those tracks are flagged.
- A moored liar is never convicted, so it counts as a double, and on some seeds its broadcast is scored as the main track. The limits on doubles (1.1 to 1.2%, against 1) and on error are then missed.
- The constants were fitted to our simulator alone.

## Broadcasts that go wrong later: the echo remembers
The rebuilt tracker doubted a broadcast that radars did not see, if any dark vessel within 2 km moved like it. That failed both ways.
- **It missed over half of an area spoof.** Radars that pass on broadcasts counted as seeing them. And the suspicion was kept on the broadcast's own group, which jumps, breaks up as
  receivers miss messages, and passes over other vessels.
- **It doubted the honest.** Every moored boat moves like any other. In the demonstration, a distress beacon that no radar saw got an ellipse of 900 m.

The best evidence had been thrown away: a moment ago, this broadcast lay on that echo. So a group that radars see keeps a *bond* with the MMSI that lies on it. When the broadcast
turns up elsewhere, moving alike, it is listed with the echo at once. A conviction, above, only makes such a bond. Under way, the bond also holds while the broadcast sails on another vessel's echo.

| means of seeds 1 to 3 | `attack-all`: flagged, inside, ANEES | `wrong-all`: ANEES, error ÷ oracle's | `patchy`: missed, flagged |
| --- | --- | --- | --- |
| as it was | 46%, 64%, 36 | 0.51, 1.53 | 0.19%, 0.51% |
| bonds; a report with an MMSI is no sighting; no doubt of a small boat unless surely under way | 86%, 86%, 8.0 | 41, 0.89 | **0.58%**, 0.77% |
| only a receiver's MMSI makes a bond, and only a relay's is no sighting | 85%, 86%, 8.8 | 41, 0.89 | 0.22%, 0.24% |
| under way by its stated speed; the firmest bond wins; a broadcast on another's echo flags both | 86%, 87%, 8.7 | 1.9, 0.89 | 0.24%, 0.25% |

The rest of the way to 94% came with the work on hulls. In `quiet-drift`, one radar against one drifting fix, ANEES fell from 14 to 0.24: nothing says which is right, so the ellipse reaches both.

### What failed
- **Letting a radar's own MMSI make a bond.** Radars pin MMSIs on the wrong track for minutes, and honest vessels were hidden behind their dark neighbours.
- **Asking that a small boat be surely under way.** A slow boat's fix is old, so its speed is never sure. One such spoofer, 2 km out, made a whole run's ANEES 41.
- **A bond that only fades.** An honest vessel that had been taken for a twin stayed hidden for two minutes after turning away. A bond now breaks seven times faster while the two move differently.
- **Letting a dragged track move faster and still be its vessel's.** It more than doubled the needless flags beside vague radars, whose tracks wander off by themselves.

### The price
For a while a moored boat that said it was under 20 m long was never doubted, since radars miss many honest ones. One that lied from the first was then believed.
We tried both ways, and took the exception out again (revision 0, mean of seeds 1 to 3; its last commit is 36c5b3c):

| | `wrong-identity` ANEES | `wrong-all` ANEES | `disputed` in `bay`, `patchy`, `small+real` |
| --- | --- | --- | --- |
| moored small boats believed | 1.51 | 1.74 | 0.10%, 0.19%, 0.34% |
| **doubted like others** | 0.31 | 0.36 | 0.10%, 0.19%, 0.35% |

Our simulated radars miss few moored boats. In a real marina more honest ones will be flagged and widened. That errs on the safe side, and is unmeasured.

## Jumps of over 3 km: shown, and widened
A bond used to reach 3 km. The spoofers of `+incidents` jump by up to 5 km, and we had used that scenario to try the alerts. Beyond the reach, the broadcast became a track of its own,
flagged `mmsi_conflict` at most, with a sigma of 4 to 7 m and an error of 4 km. Three such vessels made every gross error on seeds 101 and 102.
The scorer was right, and the sensors could tell: the echo sailed on with its bond, and no radar saw the new place. Our first guess, a staged incident that the scorer mistook, was wrong.

Now the bond reaches 20 km. Beyond 3 km the broadcast is not hidden, since it may be a second vessel with the same MMSI, and a missed vessel is worse than a double.
If it is unseen and moves like the echo, both are `disputed`, and the broadcast's ellipse reaches the echo, which stays sharp. A namesake that radars see is left alone.

| `bay+incidents`, revision 0: ANEES, gross errors | seed 101 | 102 | 105 |
| --- | --- | --- | --- |
| 901194a | 303, 493 | 173, 145 | |
| 725d5d3 | 750, 1,250 | 208, 283 | |
| a reach of 3 km | 303, 493 | 62, 378 | 235, 1,268 |
| **shown and widened, to 20 km** | 0.26, 0 | 0.31, 0 | 0.31, 0 |

Seeds 103, 104 and 106 read 0.32 at worst, with no gross error. Revision 0 of `wrong-identity`, `attack-all` and `strait` did not change on seeds 1 to 3.
- **A variant's list replaces the one before,** so `bay+spoofed+incidents` has no area spoof, and is `bay+incidents`. `bay+spoofed` alone read 0.31 at worst.
- **The error is still missed on seed 105,** at 8.5 times the oracle's as before: at times the far broadcast is scored as the vessel's main track.
- **The 20 km are a guess,** meant to spare the many boats that share a default MMSI. An unseen moored namesake within them gets an ellipse of kilometres. How often that happens is unmeasured.

## No excuse may take the odds to nothing
Fresh seeds still read an ANEES of up to 47. We traced the gross errors of seeds 601 to 610, and later of 1101 to 1110. Figures are of the worst revision.

| kind | seed: ANEES before, after | what tells |
| --- | --- | --- |
| a moored liar taught the fields of view that the radars were blind there | `patchy-spoofers` 603: 47, under 1 | two radars see vessels within 1 km of it. It is then *unmatched*, whatever has been learned |
| it rode another vessel for a minute, and was cleared | `patchy-spoofers` 604 and `hull-spoofers` 605: 103 gross errors, none | it had gone unseen, and those tracks had been elsewhere. It stays unmatched for six minutes more |
| it leapt between two fixes that were minutes apart | `patchy-jumps` 603 and 606: 2.1 and 7.0, 0.64 | it could have sailed there, but few do. It leans back for five minutes (`swerve.go`) |
| a receiver that had missed some steps shortened its leap | `patchy-drifts` 1102: 81 gross errors, none | the longest leap stands |
| a marina's fixes slid from boat to boat | `slow-area-spoof` 1103: 1.31, 0.72 at most | its neighbours' displacement. The first echo keeps its bond while the fix is likelier false than not |
| the scorer | `patchy-spoofers` 605: 3.4, under 1 | a lie's excuse ended whenever the vessel's *radar* track was outside its 99% ellipse. With the old rule 4 seeds of 601 to 620 read over 1, and with the new, one |

**What nothing can tell.** A false fix that lies on another dark vessel from its first message, and moves as that one does, gives the reports of an honest ship. On `hull-spoofers` 613 it is 3 m from a moored boat that three radars hold.
No flag can say so without being on every ship. The track is then at a real vessel, under the wrong name, and the sender is shown too, as dark. The scorer gives the track to the sender and excuses nothing:
`hull-spoofers` 613 reads 9.6 (one seed of 40; [the check](false-witnesses.md#what-no-report-can-show)), and `patchy-spoofers` 604 reads 2.2 (one of 50). A lone false broadcast outside cover cannot be told either, and is `unconfirmed` from its first second.

**The price** is area: 1.197 to 1.223 times the oracle's on `patchy` (seeds 601 to 604), whose limit is 1.2; 3% on `small+hulls`, 6% on `harbour`, and none on `bay`.

### What failed
- **Not widening for odds under 0.15,** unless the broadcast is unmatched (fa49684c). `patchy` was back at 1.197, but liars had 23% more gross errors, all excused. We keep the width.
- **A thinner ellipse towards each sender,** 0.002 for 0.01 across it. It saved 0.004 of area.
- **Counting a fix that is set aside as unmatched.** It changed no ANEES, and cost 4% of area under an area spoof.

## A fix that creeps over a long hull
We had taken `hull-spoofers` 602 for a case that nothing can tell, and were wrong. The false fix is an 11 m boat's. It wanders at 1.6 m/s over a dark ship of 377 m at anchor.
By the 11th second the tracker had itself found the echoes too large for it, and listed them as a part. Yet it went on counting them as sightings.
A broadcast that is drawn without its echoes is now `unconfirmed`. To widen it too costs area, since an honest launch beside a ship looks the same.

| it counts as unmatched if | 602: ANEES of revision 0; of the final | area on 602 | on `harbour` 601 |
| --- | --- | --- | --- |
| (never) | 11.9; 8.1 | 5.28 | 5.58 |
| it is a boat's, and its echoes fit badly (3e96f578) | 0.25; not read | 5.90 | 6.19 |
| and it is surely under way, by its covariance | 11.9; not read | 5.68 | 5.88 |
| its echoes fit badly, and make under half its way | 5.3; 6.8 | 5.30 | 5.59 |
| any echoes make under half its way | 0.24; 6.6 | 5.41 | 5.75 |
| the same, unless they fit and have long been its own (4702ab08) | 0.24; 6.8 | 5.32 | 5.66 |
| **it is a boat's at 1 to 3 m/s, and its echoes fit badly** | 0.26; 0.25 | 5.46 | 5.67 |

Velocity looked like the cheap sign, but radars' tracks slide along a long hull, and in the finals they kept pace with the fix for 25 s. The rule was chosen on this one seed.
Seeds 1201 to 1212 have no such case, and read 0.28 at worst with it or without; there it costs up to 4.5% of area, and under 2% on average.
Its first 22 s are still gross errors, which the scorer excuses as a new fault.

## A dragged track that reaches another vessel
A dragged track was widened only while it was alone. On another vessel's hull it fitted well, was the sharpest, and took over half the weight ([T-64](bugs/T-64-faint-part-far-off.md)).
Nothing in that second tells it from a sound track, and the doubt was kept on its group, which it had left. So each local track now remembers the vessel that other feeds bore it out on.
While it is over 150 m from that one's hull, it gets no weight. If its site has no other track there, its ellipse also reaches back.

| gross errors of revision 0; final; in between | `attack-all` 1102 | 1106 | `small+hulls+drag` for 240 s: 1204 | 1208 |
| --- | --- | --- | --- | --- |
| before | 1; 0; 5 | 9; 7; 8 | 5; 1; not read | 22; 11; not read |
| a track is held to a vessel after 10 s in its group | 0; 0; 0 | 5; 4; 5 | | |
| after 5 s in it or in its pieces | 0; 0; 0 | 0; 0; 0 | 5; 0; 2 | 18; 21; 17 |
| another track of its site there does not clear it, until it has been borne out for 20 s | | | 5; 0; 2 | 10; 12; 8 |
| a site with two tracks 300 m off gets no weight for any track of under two minutes' standing | | | 0; 0; 0 | 6; 7; 4 |
| **one that must be fused all the same is widened as far as others miss it, and is `unchecked`** | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 |

We first thought that the third row had closed it, since both known seeds were clean. Two fresh seeds of eight said otherwise. The radar had dropped its dragged tracks and started them again 400 to 600 m out, with no past.
**On `small+hulls+drag` 1401 to 1416, which nothing was tuned on, 44 gross errors on five seeds became none.** `attack-all` 1401 and 1402 have none either.
Tracks of three feeds that leave together are cleared: on `attack-all` 8001 all twelve of a ship's had been set aside at once, in favour of a copy of a false fix.
The last two rows cost 3% of area under a drag, and 0.1% on `harbour` and `small+hulls`.

**What failed:** letting a new track take on the past of a dropped one nearby, even 20 s later (ccb2eb16). It mended no case, and we did not trace why.
**What is left:** a site that drags a single track and starts it again. Such a track is a new one, with nothing against it or its site.
