# The audit: finding wrong sites with no truth to check against

**Outcome.** With 30% of the sites wrong (`bay+mixed`, seeds 301 to 332, revision 0), the worst seed reads ANEES 0.53, with 99.3% of truths inside the
99% ellipse, no gross error and no honest site accused. The area is 1.16 times the oracle's on average, and **2.5** at worst (3.9 on commit 725d5d3). Wrong sites are suspect for 91% of their time, and **47%** on the worst seed.

## The problem
Before there was an audit, one radar 0.9° out gave `wrong-bearing` an ANEES of 50 and doubled 53% of the vessels. Relays that multiply
their neighbours' tracks claim the smallest ellipses on the coast, so the weights go to them. The first audit mended that, and grew a special case for each
run that failed. It had no tests, and it blamed sites for their vessels: for long hulls, for spoofed fixes, and for one odd buoy.

## The design
Each final second (or each fourth, for a calm sensor), up to 48 of each site's tracks, of different vessels, are compared with a reference made of the *other feeds* in their groups. From that come,
in order: which sites are alike; offsets of bearing, range and clock, by robust least squares; and an inflation for what is left. A site
whose tracks have no partners is searched for, by letting each plausible pairing propose offsets and the samples vote. The site that quarrels
most is judged first, and those that were mainly compared with it wait a second.

The measure is a *ratio*: the disagreement that a site shows, over what it claims. Honest sites read about 0.7.

- **A vessel is blamed before a site.** An area spoof once inflated both receivers of `small+attacked` a thousand times, and 11% of tracks then had the wrong MMSI.
  With displaced broadcasts left out it was 1.6%. Leaving out hulls of over 50 m, with the changes below, took the honest sites ever accused in `bay+hulls` from 21% to 7%.
- **One feed's word accuses nobody.** In `attack-pair`, the honest radar was suspect on two seeds of three. Now neither is, and both are inflated (below). We found no way to tell which lies.
- **Relays are held to more than sensors** (below).

## Taking out the special cases
We switched them off, together and one by one. Worst of three seeds, revision 0:

| | `bay+mixed`: ANEES, area | `wrong-relay-mild`: ANEES, inside |
| --- | --- | --- |
| the ported audit | 0.51, 1.28 | 0.77, 98.6% |
| without boasting, the coast's typical ratio, the receivers' allowance, the closer look, and rivals | 0.51, 1.27 | 0.78, 98.5% |
| nor bold claims | 0.51, 1.27 | 0.78, 98.4% |

They seemed to buy nothing, so we deleted them all (their last commit is 0ee3b61). **That was too hasty.** We had not run the two scenarios that they were made for: `wrong-strait`
went from ANEES 0.35 to 2.0, and the area of `foreign-vague` from 1.18 to 1.27. The allowance for receivers came back. No single one of the others mended the strait (1.5 to 2.2 with each alone).

So we printed every site's ratio. Members of a mild loop read 0.93 to 1.18, which honest sensors of other makes also reach. But honest *relays* read only 0.55 to 0.75,
because what they pass on has been intersected or has aged. And a relay can be recognised: its tracks are like those of a site of another kind. One rule now stands for the five.

| means of seeds 1 to 3, revision 0 | `wrong-strait`: ANEES, inside | `wrong-relay-mild`: ANEES, inside, caught | `foreign-vague`: area |
| --- | --- | --- | --- |
| the ported audit | 0.35, 99.9% | 0.74, 98.5%, 20% | 1.18 |
| no special cases | | 0.87, 97.9%, 0% | |
| a relay whose mean ratio over 20 s is 1.2 times the middle site's is inflated 2.5 times | 2.02, 91.5% | 0.71, 98.5%, 43% | 1.28 (without the allowance) |
| over 8 s, by a margin that falls with the number of vessels; its kin need less evidence | 0.36, 99.8% | 0.45, 99.5%, 68% | **1.53** |
| and the allowance only where the reference is 6 times vaguer (dropped) | 0.40, 99.6% (two seeds) | 0.45, 99.5%, 68% | 1.79 |
| **the fourth row, but only while some receiver reads low** (kept) | 0.36, 99.8% | 0.51, 99.2%, 47% | 1.11 |

Beside vague radars that hop between moored boats, every sharp site reads about 1, honest or not. Satellite fixes are of known quality, so the best receiver tells whether the references are sound.

That gate has since become a margin, which grows with what the best receiver reads. As a switch it was off whenever most receivers were wrong, and a loop then went free for 20 s.
With the margin, the receivers' allowance and the lower limit for kin seemed to buy nothing, and went. The allowance [had to come back again](price-of-doubt.md).

## One word against another
In `attack-pair` the site that was judged first got inflated, and beside so vague a witness the other read as honest for good. On a quarter of the seeds the attacker won so.
A witness that was inflated on one feed's word is now taken at its own claim, and both end up inflated. It is consistent, and very vague.

| `attack-pair`, ten tuning seeds | worst ANEES | mean area ÷ oracle's |
| --- | --- | --- |
| as it was | 110 | 1.8 |
| inflate neither, and widen each vessel alone | 5.3 | 4.3 |
| inflate both, by ten at most | 5.5 | 6.8 |
| **inflate both** (7fc3bc9) | 3.0 | 57 |

On seeds 301 to 320 the worst is 0.91 (it was 130). The tracks are not flagged, and up to 16% of vessels are missed (30% before).

## The pull
A radar that claims 5 m takes all the weight while its 50 m stay inside what vaguer witnesses allow. So a source that far outclaims the rest is now widened along its slow offset from them, by degrees.
With three pulling radars on a dark coast, the pull misled 7.1% of the time before, and 2.7% after. In `attack-all` it is 1.4% on average and 5% at worst, against a limit of 1%. Widening *every* source so took honest textbook sites past the limit on area.

## Honest sites among hulls
Honest relays read above 1, because they pass on the antenna's place, and because a dark vessel's hull is seldom known. The reference now allows for both.
Honest sites ever suspect in `attack-all` fell from 14% to 5% (33% to 15% at worst). Offsets too small to need mending are still corrected, and no longer reported.

## Resting
A sensor that agrees well is looked at every fourth second. On 40 s of `coast`, half of which is the cold start, the audit's share of `fuse` fell from 5.2% to 3.7%.
- **Relays may not rest.** When they did, a loop that began mid-run was caught later, and coverage fell to 98.3%.
- **Nobody is first blamed while others rest.** An honest site was inflated for the fault of its resting witness. Such a second is now examined again, with everyone.

## What it still gets wrong
- Honest sites are still accused: up to 18% beside vague radars, and 20% on one seed of `bay+traffic`. The limit is 2%.
- A mild loop is suspect for about half of its time, and on some seeds never. Its members read 0.75 to 0.93, as honest sites do. The picture stays consistent.
- Where most receivers are wrong, their sound tracks are inflated with the rest. That was the cause of the large areas that we traced. Halving the floor took one from 1.91 to 1.76 only, and cost coverage.
- A receiver that understates two or three times may never be called suspect. A floor of 0.9 times the middle receiver's claim showed no clear gain, and doubled more vessels.
- The package is no smaller: about 1,250 lines. We tried it without pairing lost tracks with their nearest vessels (f059db2). Fifty runs were no worse, and then one cold start cost a third more area.

# The first audit's record
What follows was measured on the first tracker (up to commit 85ac058). Boasting, bold claims, rivals and the closer look are gone, and false broadcasts are now [handled otherwise](false-broadcasts.md).

## The sharpest site
Seed 1 of `wrong-relay`, revision 0. The last column is the test statistic of the nine wrong sites against the honest ones'.

| | ANEES | in the 99% ellipse | honest sites accused | wrong / honest |
| --- | --- | --- | --- | --- |
| Helmert's equation, samples weighted by leverage | 17.1 | 70.7% | none | 0.9–1.7 / up to 0.9 |
| and "boasting" against any peer (5bae6b5) | 7.0 | 90.9% | **57%** | |
| the same equation, **samples weighted equally**; boasting only against twins | **0.39** | **99.85%** | none | 1.8–2.2 / up to 1.1 |

(The simulator's loops were made harsher between the first row and the second.)

Weighting by leverage is the efficient estimator if one factor describes the site. A loop is not like that. It passes on honest tracks of the
vessels that only one member sees, and those vague tracks have all the leverage; the sharp, multiplied ones, which capture the picture, had
almost none. Efficiency was the wrong aim: the audit should look where the harm is.

**Boasting** is the idea that an estimate which is really better than another must differ from it, by the variance that it claims to have
removed. It sounded general, and it was a disaster. Honest receivers are timid about old fixes of vessels that in fact hold their course, so
every site seemed to boast; each one that we inflated made the rest look sharper still, and within seconds the whole coast was suspect. It
survives in a narrow form (on 70% of common vessels, against a peer that is neither timid nor corrected), because it is the only thing that
catches a receiver that understates the very fix that its neighbours report properly: 69% of `wrong-understated`'s wrong site-seconds were
caught without it, and all of them with it.

## Other things that went wrong
- **All clocks drifted to −7 s** on a coast of three sites, with ANEES 3.8. Comparisons fix only differences, so corrected sites followed each
  other. The middle site's clock is now the anchor.
- **Honest radars seemed 0.9 s slow.** A track's errors of position and speed are correlated, and we had regressed one on the other. The speed
  now comes from the better side, and vessels that may be still are left out.
- **The end of a fault is a fault too.** Revision 0 stands on a memory 11 s old, so for 11 s it "corrects" a radar that has been repaired, and
  drew a ghost beside each vessel (2.97% doubled on `wrong-bearing`). A label that leaves a vessel which other feeds still hold now waits 20 s
  before it is shown (0.20%). This covers the start of a fault as well.
- **Detection took up to 19 s** for the mildest loop. A site that reads above 1 is now sampled four times as much, and is judged beside the
  coast's usual level.

## Errors too small to see
In the strait (`wrong-strait`) a loop of four claims 2 or 3 m, and gives the picture an ANEES above 4. Yet beside a reference that is
itself uncertain by several metres, its statistic reads 1.0 to 1.2, against 0.8 to 1.0 for honest radars. Seed 3, revision 0:

| | ANEES | in the 99% ellipse |
| --- | --- | --- |
| the audit as above | 4.63 | 79.5% |
| sharp claims are checked against the ordinary sensors alone, not against each other | 3.70 | 82.7% |
| and no site is believed far below what its kind usually claims, up to 3 m | 1.29 | 94.8% |
| the same, up to 2.6 m (kept) | 1.51 | 93.1% |
| and a statistic of its own for the sharpest claims (dropped) | 2.47 | 86.7% |

A floor did more than any test. We stopped at 2.6 m because 3 m took the honest Solent, where cameras and receivers really are that good, to 1.22
times the oracle's area. We did not find out why the last row is worse.

Sites whose errors have *exactly* the stated covariance and change slowly were accused (one in ten, with 50 vessels), because we had counted three
samples of one vessel as three. Our simulator's sites are a little timid, and had hidden it; a test with textbook errors now guards against that.

## The errors were not too small: the witnesses were accomplices
We had concluded that such a loop lay beneath what any reference could see. The arithmetic did not agree. Its true variance was about 20 m² and the
reference's 11, against 16 claimed in all, so the statistic should have read 2 and not 1.1. The rest of the error was *in the reference*. A loop's
members differ by more than they claim, so their likeness is only 0.3 to 0.5, and they had been allowed to vouch for each other.

Revision 0 of `wrong-strait`, seeds 1 to 3, from 20 to 45 s. Each row adds to the one above, but for the first two, which were run to 40 s on seeds 2 and 3.

| | ANEES | in the 99% ellipse, % | the price on honest coasts |
| --- | --- | --- | --- |
| as it was | 2.2, 2.7 | 90.6, 86.4 | |
| widen each track towards what its vaguer sources say (dropped) | 1.4, 1.6 | 96.5, 95.6 | the strait's area rose from 1.13 to 1.22–1.30 |
| no broadcast as witness for a sharp claim that has an MMSI | 2.5, 2.0, 2.6 | 86.9, 91.2, 86.2 | |
| **nor any related site** | 0.9, 1.3, 1.5 | 96.6, 94.8, 93.3 | none |
| claims sharper than the whole reference count ten times (and a sample may count 9, not 6) | 0.4, 0.4, 1.0 | 99.9, 100, 96.4 | 17 to 27% of foreign trackers accused |
| **only for a site that makes them often, and where no broadcast explains them** | 0.4, 0.4, 0.6 | 99.9, 100, 98.5 | none |

Two ideas got no further than the data. We hoped to know a loop by its claims alone, since overcounting shrinks the process noise that a covariance
implies, where a better sensor does not. But loops read 1.2 to 4.7 on that measure and honest trackers of other makes as little as 1.2. And a filter's own jumps from scan to scan
show how sure it may be, with no witness at all; but only if it is a Kalman filter, which the contract does not say.

Receivers on weaving vessels had been accused for their speeds, because the radars that checked them all lag together. Speeds are now allowed half as much again.

## Our own correction drew ghosts
The worst errors left in `wrong-all` were ours. Revision 0 stands on a memory 11 s old, so it went on shifting a repaired radar by 190 m, onto other vessels in a harbour.
Each picture now asks first whether a shifted site's newest reports fit their vessels better unshifted.

**That broke something worse, and three seeds did not show it.** When an offset is first found, the site's labels are still with their ghosts, and fit *those* better unshifted.
So the correction was never applied: on 5 of 15 seeds of `wrong-feed`, ANEES was 22 to 78 and half of the vessels or more were doubled. The acceptance seeds 3001 to 3005 found it, and were spent by that.
The question is now asked of the shift that the links were made under. Thirty seeds pass, and we have since swept a dozen seeds of each wrong site, old against new.

That sweep found one more. A radar that understated 23 times was never caught, because its neighbours were all loops that we had inflated, and beside so vague a
reference it read 1.1. An inflated witness is now taken to be twice as good as we make it. Of twelve seeds of `wrong-all+dark`, those under 98% coverage went from three to two, the worst from
93.7% to 97.1%. The price is that an honest site is accused a little more often.

The others were false broadcasts that lost their wide ellipse for one second, when clutter passed by or their shadow turned. One such second, a kilometre
out, outweighs a whole run in the mean. A doubt now stands for 25 s, unless two radars see the vessel. Our first version let a doubt renew itself, so
an honest broadcast that its only radar had lost for 3 s was disowned for good. Only a broadcast that nothing sees renews it now.

| `wrong-all`, ANEES of revision 0 | seed 1 | seed 2 | seed 5 |
| --- | --- | --- | --- |
| before all of the above | 16.8 | 0.95 | 7.0 |
| kin left out, and doubts held | 2.1 | 0.73 | 1.9 |
| and repairs noticed | 1.8 | 0.61 | 0.35 |

## False broadcasts that got through
Thirty-two seeds of `wrong-all` showed what five had not: on five, revision 0 had an ANEES of 1.4 to 47. Each time it was one or two false broadcasts, shown with no doubt.

| ANEES of revision 0 | seed 9 | 10 | 20 | 25 | 32 |
| --- | --- | --- | --- | --- | --- |
| as it was | 1.40 | 46.6 | 2.84 | 46.0 | 24.1 |
| a source inflated ten times or more no longer bears a broadcast out, and a radar track with its MMSI counts even in a harbour | 0.66 | 7.70 | 2.19 | 46.0 | 16.8 |
| and one radar is enough to doubt a broadcast that is moving | 0.66 | 0.38 | 0.64 | **46.0** | 1.00 |

A loop that we had inflated a thousand times fitted anything, and so had vouched for the lie. We had asked for two radars for fear of doubting honest vessels behind land: over nine scenarios with few or
no false broadcasts, doubted track-seconds rose only from 2,866 to 2,889. **Seed 25 remains:** a moored vessel claims a place 1.2 km away, which one radar covers. That is also how an honest vessel behind a headland looks.

## Honest broadcasts that were taken for false
A broadcast that no radar sees was pinned on the only dark track that had kept station with it, within 40 m for 6 s. But land hides honest vessels from radars too, and 40 m in 6 s is no test at all in a lane.
Worse, once pinned it stayed so, while the two drifted 300 m apart. No limit caught it, since one vessel is a tenth of a percent. We counted the pins in 16 runs that have no spoofer (`antimeridian` and `seams`, seeds 1 to 8).

| a broadcast is pinned after | honest vessels hidden, and their final seconds | `wrong-identity`, doubled in revision 0 (mean of seeds 1 to 8) |
| --- | --- | --- |
| 6 s within 40 m, for good | 7, 749 | 1.02% |
| the same, until it leaves its station | 6, 352 | 1.03% |
| 20 s within 25 m, until then | 1, 10 | 1.09% |
| never | 0 | 1.42% |
| 20 s, even if other dark tracks move like it too | 7, 438 | 0.78% |
| 20 s, or 45 s if others do | 5, 209 | 0.89% |
| 25 s, or 70 s if others do | 3, 50 | 0.98% |
| **20 s, or 70 s if others do** (kept) | 3, 55 | 0.96% |

Following the likeliest of several candidates was the surprise: it is worth more than the quick pin ever was. On eight other seeds of `wrong-identity` and twelve of `wrong-all`, doubles fell in 16, and the ANEES moved by 0.01 at most.
On seed 10 of both, the RMSE rose past its limit; one second of a ghost 1.4 km out, inside its wide ellipse, is enough for that.

## Vague radars accused the receivers
We tried radars up to five times vaguer (`foreign-vague`), whose own trackers hop between moored vessels. Beside them, honest receivers read 1.1 to 1.2, just as a mild
loop does. One was inflated, its relatives then needed less evidence, and all stayed so. Others were given a slow clock, because vague trackers lag.

| seeds 1 to 3, the final | area ÷ oracle's | `wrong-strait` seed 3, revision 0, in the 99% ellipse |
| --- | --- | --- |
| as it was (a run of 100 s; the others are of 60) | 1.47, 1.24, 1.13 | 98.5% |
| witnesses that read high count as vaguer (dropped) | 1.67, 1.33, 1.13 | 96.1% |
| a broadcast's reference is allowed 30% more (dropped) | 1.13, 1.13, 1.13 | 97.3% |
| but not once any relative is inflated (dropped) | 1.65, 1.83, 1.13 | 98.4% |
| **but not once a *bold* relative is** | 1.13, 1.23, 1.13 | 98.4% |

An offset must also stand out further where the reference is the vaguer side. On a strait of such radars that took the honest sites ever accused from 13–27% to 0–7%.

## What it still got wrong
- In `foreign-vague` up to a third of the honest sites are still suspect at some time, and 4 to 5% of vessels are doubled. The picture stays consistent.
- Loops that overcount only a little (`wrong-relay-mild`, whose sites' own ANEES is 1.0–1.5) are mostly not called suspect. The picture's ANEES stays near 1.
- A false broadcast that cannot be tied to one dark track is shown, flagged, with an ellipse that reaches the candidates. Our scorer counts it as
  a double. [results.md](results.md) has the figures.
