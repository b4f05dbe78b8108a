# The scoreboard

## The problem
Sixteen open bugs were error rates. Each had a marked test on one unlucky seed, which was skipped, so it guarded nothing: the rate could double unseen.
`make trial` held the worst seed to about 20 limits, and failed 43 rows of 62 ([K-38](bugs/K-38-the-trial-misses-limits.md)). A gate that is always red guards nothing either.
The oracle itself misses the share inside on 10 to 13% of honest coasts. Seven of eight honest straits miss some limit.

The headline once went from 0.78 to 0.87 on an independent generator's straits, and no test of ours saw it. Their trackers kept an acceleration, and ours did not.

## Options
| option | verdict |
| --- | --- |
| Loosen each limit until the trial passes | No. The worst seed of 32 needs so much room that a loss on the other 31 fits in it |
| Compare with the previous commit | No. Ten losses of 4% would pass |
| Fixed seeds against a committed baseline | Chosen. A change that keeps the pictures moves nothing, and a renewal shows in the diff |
| Hold fresh seeds to that baseline | No. The pools differ by chance. Two commits are compared on the same fresh seeds instead |
| Move the generators of rings, masts and fates out of the tests | No. They rest on the harness of their tests, so there would be two. The command runs those tests, which hand it figures |

Each figure is turned so that less is better: 5% of "99.95% inside" would allow a hundred times the misses.
Revision 0 and the final are held apart, since the worse of the two would hide a loss in the other.
A count of seconds has no slack but its 5%, so one gross error where there was none fails.

**Cost.** The first table took over 1,590 core-seconds. Rings that intersect went from 400 to 100, and copies and fates were halved.
It now takes 1,345, on a machine whose load was three times its cores.

**Six states.** With `+accelerating`, seeds 1 and 2 of `strait-accelerating` have a headline of 0.819 and 0.897 at 4f62cb78, and 0.788 and 0.744 now. So row 5 would have caught that loss.
With that loss put back, by making `repeating` always 1, 12 figures of row 5 fail. All are of `strait-accelerating`, whose headline goes from 0.785 to 0.852. The older straits pass.

**It repeats.** Runs on 12 cores and on 9 gave the same 363 figures.

## What replaces each marked test
Each of these tests failed, and was skipped. What replaces it runs. It asks for less than the old test did, and for no less than the tracker gives today.

| id | the marked test asked for | an unmarked test now asks for | row: figures |
| --- | --- | --- | --- |
| T-441 | no track of mast 676's lost craft | `unchecked`, with a bound of over 1 km that holds | 7: lost craft still shown, and passing for measured. 1 of 720, which is that mast |
| T-111 | six rings within every limit | the same, but for the share outside the ellipse. None is outside its bound, but for four samples of 11694, two of them gross | 6: rings overconfident; outside the ellipse and the bound; gross errors |
| T-130 | 2% missing on ring 11832 | 2.5%, each within another track's bound; the other limits stay | 6: vessel-seconds missing, and those within no bound |
| T-240 | the bound holds in 98.5% of scene 7267 | it holds in 55% of the first 80 s, and always after | 2: scenes over 1.5% outside the bound (2 of 150), and the share |
| K-8 | promise 5 on `patchy-spoofers` 604 | | 5: `anees`, `gross` and `out` of 604 and 605, and of six other seeds |
| K-49 | the same on 605, strictly excused | | 5: `aneesStrict` and `grossStrict` of the same pools |
| K-57 | a track near each of 12 boats, 95% of the time | always that, or a `disputed` and `unchecked` track that bounds it within 500 m | 3: `miss`, `missU` |
| T-60 | 2% missed or doubled on `fleet` 103 | as before, that each has an `ambiguous` track | 3: `miss`, `missU` and `dbl` of that seed |
| T-91 | 1% missed, and none unflagged, on two seeds | 1.7% on both, and 1 in 100 of those unflagged | 3: `miss` and `missU` of those seeds |
| K-12 | no vessel vanishes on `small+real` 21 | | 3: `vanish` of that seed, where an eighth second fails, and of both sweeps |
| K-13 | 5% false on `few+hulls` 1 | as before, that no band of existence overstates by 0.3 | 4: `false` and `existOver` of seeds 1 to 8, and of both sweeps |
| K-50 | promise 5 on five coasts | the same with 97% inside, and none outside its bound | 1: `not in`; coasts that miss `alone` |
| K-10 | a mild loop is suspect half of the time | as before, promise 5 on that seed | 4: `not caught` of the faulty coasts; ANEES and `not in` of that seed, which is never caught |
| K-16 | 80% of a harbour's 55 close passes | the 36 that are found | 7: passes missed in four drills |
| W-58 | an alert by second 416 | by second 440 | 7: the mean delay of 12 such lies, 432 s |
| K-38 | every limit on `few+hulls` 7001 | those that the trial still binds | see below |

**Still wrong, and not flagged.** T-441's track has a fresh `seen_ms`, so it raises no `lost`. T-240's tracks lose `unchecked` for half a minute, and are 170 m off with a bound of 51 to 132 m.
K-8's lie has 38 gross errors in revision 0. These are counted, not cured.

## What the trial still binds
| limits | before | now |
| --- | --- | --- |
| the contract; ANEES; gross errors; `asPart`; `missB` | each run | each run |
| inside; reach; ANEES by stratum and without the extent; wrong MMSI; honest vessels flagged or disputed; inflation; accused sites; the measures of attacks | each run | the mean of a scenario's seeds |
| missed: all, in the strait, and dark | each run | the mean of a scenario's seeds. Rows 3 and 5 hold the first too |
| error; area | each run | rows 1 and 5 |
| doubled; parts; long ships flagged; changes of id; false; wrong sites caught | each run | rows 3 and 4 |

`score --check`, `TestShortTrial` and `make sweep` are unchanged, and hold every limit that they did.

## Is it as strict about safety?
Somebody who did not write it compared each limit of 4f62cb78 with the gate and the rows. **It was not, on missed vessels. Those limits are restored.**

- `missS` and `missD` bound nowhere: the gate left them to the scoreboard, and no row read them. `miss` bound nowhere for any scenario that is in no row, which is most of the hostile and wrong ones.
  All three now bind the mean of a scenario's seeds, at their old figures.
- So expect `make trial` to fail where vessels really are missed. On seeds 11 to 13, revision 0 of `small+hulls+dark` misses 1.6% (limit 0.5) and `slow-area-spoof` 1.5% (limit 1).
  `attack-pair`, `foreign-few`, `loop-hulls` and `patchy` pass on the mean. K-38's other four were not run, and nor was the whole trial.
- The contract, ANEES, gross errors, `asPart` and `missB` bind every run, as before.
- **Weaker, and left so:** a limit on the mean lets one bad seed in 32 pass. A named scenario's wrong site may go uncaught, so long as its ANEES and gross errors hold; row 4 holds that rate on random coasts.
- **Stricter:** `out`, `missU`, `vanish` and the existence bands had no limit in the trial.
- **Blind:** row 2 reads the median bound, and so a bound that was four times as wide in a third of the seconds passed ([rest-review.md](rest-review.md)).
