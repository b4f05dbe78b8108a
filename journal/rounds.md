# Rounds, and cheaper rules for what cannot rest

**Outcome.** On a coast of boats, the rules see 15 to 37% of the strands, where with [rest](rest.md) alone they saw 28 to 45%. **Hulls and fleets still do not rest:** that was built, saved nothing, and
made the scoreboard worse. They gain only from cheaper rules. Times are of a busy machine, where a difference under 5% is noise. Shares are of the strands.

## Beside 4f62cb78
`bench core` at b96dd2c9, on one thread, in ns a report. Each pair ran at the same time, at a load of about 80 on 32 cores. The new figures have every other gain of the core too. **Every target is missed.**

| | seconds | 4f62cb78 | now | ratio | target | awake |
| --- | --- | --- | --- | --- | --- | --- |
| `coast` | 48 to 64 | 14,677 | 6,327 | 0.43 | 0.30 | 32% |
| `fifty` | 48 to 64 | 12,142; 13,807 | 6,129; 6,721 | 0.50 | | 37% |
| `fifty+hulls`, for `coast+hulls` | 48 to 64 | 25,418; 22,957 | 17,722; 17,221 | 0.70; 0.75 | 0.45 | all |
| `fleet` | 30 to 90 | 38,540; 42,773; 41,600 | 29,389; 35,675; 30,656 | 0.74 to 0.83 | 0.55 | all |

**The crowd,** from second 36 to 43, takes 2.3 core-seconds a second, with 83% awake. About 115 ms of each step are serial, in some twenty passes and maps over the fleet. It was not run on nodes.
**One hostile site:** `siege --attack time` adds 0.47 core, and 0.9 s in its worst second; `collisions` adds 1.2 cores, and 2.0 s. At 4f62cb78 each was 5 to 14% more. Association is two fifths of that, and has no budget.

## Why a vessel was awake
Every reason was counted, on `fifty` from second 48 to 80. The excerpt held 45%.

| reason | share | now |
| --- | --- | --- |
| unsettled: a track had just joined; it sailed in company; a track had been another's; a new one might be a copy | 12 to 17% | a **round** each 4 s. 3% are left |
| a site was only somewhat far from the others | 7% | woken for the audit's rounds, and only in the memory that learns |
| a site had been silent lately | up to 24%, for 20 s. A site with 2% of the strands shares vessels with so many | the same |
| the review each 16 s | 6% | the same |
| passive neighbours | 12% | 10%: a doubted broadcast brings in only the vessels that could be its sender |
| one of many radars lost the vessel, or found it again | 6% among hulls | no reason, while another is sure of it |

So a vessel has one of three paces (`pace.go`). Rounds keep in step with the audit's, and with the reviews of their tile. The glance still holds every report against its vessel in every second.
A vessel in rounds keeps its strands' histories going. `TestTheCoreKeepsItsGains` holds the share awake and the garbage.

A first try marked those vessels as not well seen, which also narrows the glance's gate. Then 22% were stirred in each second, so that was undone.
A second let their histories stand still, unless a copy was possible. An honest receiver then seemed to slip, on three seeds of four: the steps that are left out would have cancelled the errors
at the two ends of the gap, and that shows once all of a site's tracks are pooled again. So histories go on in rounds.
**The flaw remains after a longer rest,** and rounds make such rests commoner: with seed 4, `TestBoatsInCompanyRestBetweenRounds` has its receiver widened for over a minute, and half its strands awake.
It only widens. Two cures worked there: to begin each slip afresh, and to pool no fix's for 20 s. With either, `small+attacked` missed 2.1 to 2.2% for 1.95%, so neither is kept. A third [was](bugs/T-972-slips-after-a-rest.md).

## Hulls
With the ban on their resting lifted, 63% of `fifty+hulls` were still unsettled, for a dozen reasons. So they got rounds too, with the gain of each slow mean scaled to the step.

| in the live memory | share |
| --- | --- |
| a part, a guest, the whole of one, or a hull that may be two boats | 18% |
| others that are doubted, young or newly named; and those that such vessels refer to | 14% |
| due for a round | 17% |
| stirred, or woken for a site, an id or an MMSI | 21% |
| passive | 18% |
| **in the excerpt** | **89%** |

The core took 18,190 ns a report, and 18,300 with `--restless`. The glance costs what the rules save, since the vessels that rest are the cheap ones: association solves only the troubled.
Ten figures of the scoreboard failed that had not, and `harbour-drill` raised 11 needless alerts for 5. So the ban stays.

**What stands in the way** is that a third of the vessels rest on one or two feeds, or are parts, and the rules look 300 m around each for a hull. In a strait that is nearly everything.
Those would have to rest too, with their wholes, and every pinned scene of parts is about their seconds. No stage takes over a seventh of the rules' time there.

On `bay+hulls` and `fifty+hulls` an honest radar is sometimes taken to drag tracks, for two minutes. Its tracks then have no weight, and half the sea is unsettled. Not mended: [T-973](bugs/T-973-honest-site-taken-to-drag.md).

## The first half minute
After a start nothing rests, and a step of `fifty` takes 200 ms for 12 s, 150 until second 30, and 65 afterwards.
- Every vessel then has a new id, so all their labels went into a map, twice in each step. That was 1.3 of the 4.2 serial seconds in the first 20 of `coast`. Now only the labels that are sought go in.
- A relay's alignment tried all its tracks for one that repeats no witness: 4% of the time. It now gives up after 96.
- **Not kept:** rounds for the well seen vessels that were there when their sites began. Seconds 12 to 30 fell to 105 ms. But four figures of `small+attacked` failed, on its two seeds.
  Over twelve seeds it was no worse: ANEES 0.269 for 0.271, missed 1.66 for 1.63%, doubled 4.39 for 4.41%. Three narrower forms failed one to four figures.

## Association
In `fleet` a source is weighed against 19 groups, in each of three rounds. The first round makes 17,000 moves, the second 2,500 and the third 1,300.

| change | gain on `fleet` | groups |
| --- | --- | --- |
| a later turn keeps the costs of unchanged groups; a closer gate from the determinant; pooled solvers; overlaps without logarithms | 10% | the same |
| in place of that, search only among the changed groups | 19% | they differ where a crowd cuts a search short. Three figures of the scoreboard failed. **Not kept** |
| merges pass over unchanged pairs, and those that no vote could join | none; 15% of `siege --attack collisions` | the same, but in a heap |
