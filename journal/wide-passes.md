# Collision alerts of passes that turn out wide

**The problem.** `fleet` raised [2.8 needless alerts](few-alerts.md#wide-passes-in-a-fleet) in ten minutes for 500 vessels, where 2 are allowed. A narrower margin met the limit, but lost close passes in the harbour.

**Outcome.** A pass that is predicted outside the limit, after allowing for hulls of unknown size, waits unless it is three times as likely to be too close as to be twice as wide.
Proof takes 1 s for those too, where it took 2, and two broadcasts need a chance of 30% in place of 45%.

Both detectors were run on the same recorded tracks, of seeds that no rule was tuned on. Each cell is before, then now.

| | `fleet`, 101 to 135 | `harbour+real+incidents`, 711 and 712 | `bay+real+incidents` 714, `bay+incidents` 717 |
| --- | --- | --- | --- |
| alerts of passes wider than 100 m | 15, 7 | 820, 777 | 447, 358 |
| close passes found 40 s ahead | 9, 10 | 336, 339 | 304, 306 |
| 30 s ahead, which is the drill's row | 13, 15 | 401, 403 | 355, 356 |
| of those, the passes within 10 m | 4, 5 | **199, 196** | **151, 150** |
| 20 s ahead | 15, 17 | 463, 469 | 382, 386 |
| at all | 18, 22 | 519, 522 | 399, 401 |

`fleet` also raised 4 needless alerts of other kinds; the two that we read were `ais_off`. With those, its rate went from 2.0 to **1.2**.
The counts are small: the old detector's wide passes alone gave 1.6 on these seeds, and 2.2 on seeds 1 to 48. One alert in one run is a rate of 3.7, so the limit can only hold on average.
The bold cells are a small loss. On the tuning seeds, with a chance of 35%, that row went from 188 to 191 and stayed at 270.

## What the margin was for
A dark vessel's velocity is vague, so any pass up to 140 m wide had the 12% that raises an alert. We listed every second of every pass, with its truth.
Of the harbour's dark passes predicted 110 to 140 m wide, 13% were close where the tracks' `extent` was 5 to 15 m, and 36% where it was over 40 m. In the bay, with no extent, 1% were.
So the margin had stood in for dark ships, which the detector takes for boats of 12 m.

## Options
These come from a model of the detector, run on that list: 34 seeds of `fleet` without its crowd, two of the harbour and three of the bay.

| | wide in `fleet` | wide elsewhere | found 30 s ahead |
| --- | --- | --- | --- |
| before | 22 | 1,192 | 979 |
| no pass over 90 m wide | 16 | 932 | 951 |
| a turn is carried on, by half | 22 | 1,145 | 980 |
| the prediction leans 30% to the course made good | 20 | 1,143 | 945 |
| a chance of 35% for two broadcasts, alone | 22 | 1,221 | 989 |
| no pass over 55 m and three sigmas of extent | 12 | 976 | 964 |
| that, with 1 s of proof for all | 13 | 1,070 | 983 |
| 50 m and three sigmas, 1 s of proof, and 35% | 12 | 1,048 | 987 |
| that, with two sigmas of the positions as well | 17 | 1,144 | 993 |
| much the same, and 6 s of proof for a vessel in a turn | 16 | 823 | 929 |

The third row from the end would also drop a dark craft that is sure to pass 63 m off, which a test rightly wants. The odds of three keep that, and the positions' error was left out.

## Wrong guesses
- **That turns were the cause.** Alerts in a turn are wide about 60% of the time, but holding them back loses too many true ones, and few of `fleet`'s are in a turn.
- **That a learned rule would do much better.** Boosted trees on 23 features had 29% fewer wide alerts elsewhere for the same finds. That did not seem worth a rule that nobody can read.

## A limit of the measure
The truth of `fleet` takes vessels for points, though they broadcast lengths of up to 330 m. So the drill measures between centres there, and the detector between hulls.
Two ships that are predicted 33 m apart, with 172 m between their centres, count as a wide pass. Neither the scenario nor the drill was changed, so the figures above include such passes.
