# Scoring: a yardstick that cannot be leaned on

**Outcome.** Tracks are paired with vessels by the simulator's record, and never by distance. Honesty counts every track, doubles too. The oracle has the least process noise at which it is itself honest.

Every claim of accuracy is a ratio to an oracle, and every claim of honesty rests on pairing tracks with vessels. Both
leave choices that could flatter us without anybody noticing. [the page on scoring](../internal/trial/score/README.md) has the definitions; this is
how they were chosen, and [what-averages-hid](what-averages-hid.md) what was added later. Figures are from the first, untuned versions of the service and the simulator, on seeds 1 and 2.

## The oracle's process noise
The oracle must predict reports that are seconds old, so it needs a process noise q. Too much, and its ellipses are wide and
our area ratio looks good. Too little, and it is overconfident in turns, which no honest service could match.
We swept q with `--oracle-noise`. Each cell is the oracle's median area in revision 0, in m², and its worst ANEES in any stratum, seed or revision.

| q, m²/s³ | echo | strait of 1,000 | bay | Solent | bay, all links 6–8 s late |
| --- | --- | --- | --- | --- | --- |
| 0.001 | 558, 0.99 | 606, **1.02** | 523, 1.00 | 368, **1.25** | 1474, **8.47** |
| 0.01 | 564, 0.89 | 613, 0.85 | 528, 0.89 | 378, **1.15** | 1533, **4.66** |
| 0.02 | 569, 0.88 | 618, 0.80 | 533, 0.84 | 385, **1.09** | 1586, **3.41** |
| **0.05** | 580, 0.87 | 628, 0.74 | 541, 0.75 | 397, 0.98 | 1725, **2.09** |
| 0.1 | 589, 0.87 | 633, 0.75 | 546, 0.73 | 407, 0.89 | 1933, **1.39** |
| 0.2 | 594, 0.87 | 636, 0.76 | 551, 0.74 | 420, 0.80 | 2307, **1.03** |

The worst stratum was always the turning vessels. We took 0.05: the least that we tried at which no stratum is above 1 on ordinary links.
Real traffic decided it; our own simulated motion would have allowed 0.01.

We expected q to matter a great deal. It does not: two hundred times the noise costs 5–14% of area, because some site nearly always has a
report under a second old. More noise also makes the oracle *less* accurate (RMSE 5.27 m to 5.51 m in the strait), probably as it leans on fewer
reports, so a generous q would have helped both of our ratios. With every link late it does matter, and no single q serves: 0.2 nearly covers
the turns, for a third more area on every vessel. We kept 0.05 there. The oracle is then too sharp, which counts against us.

## Solving for the oracle's weights
The service stops its search for weights early on purpose. An oracle that did so too would share the gain that we claim over it. On 1,000
random vessels of 15 reports:

| method | steps to a certified 0.005% of the least area | time for a vessel |
| --- | --- | --- |
| multiplicative, wᵢ ← wᵢgᵢ/2, from equal weights | median 76, p99 736 | 62 µs |
| moving weight between two reports by Newton's step, from the best single one | | 8.7 µs |

Ten multiplicative steps were 0.8% over the least area at the median and 3.3% at p99. We kept the second method; the first was a few lines in a
scratch test and was not committed. Being a different method from the service's also makes it a better check.

## Which tracks count
Pairing by the simulator's record, not by distance, was settled by earlier measurements (not ours): a cut-off made a true ANEES of 100 read 2.3.
A test moves every track onto its neighbour 30 m away, where pairing by distance would find nearly nothing wrong, and requires six limits to fail.

That leaves doubles. In the strait 0.5% of vessel-seconds had one, and they decided the RMSE: 4.74 m over main tracks, 7.90 m over all, against the oracle's 5.84 m.
The worst that we looked at was made of reports 7 and 12 s old, split off a turning vessel. ANEES and coverage count every track, because an
operator believes a confident ghost. RMSE and area count one track for each vessel, as the oracle has one, and doubles have their own limit. That is the kinder
reading, so the other is always printed beside it. With misaligned radars and no audit the gap was stark: ANEES 0.42 over main tracks and 52 over all.
Scoring honesty on main tracks alone would have passed a picture full of ghosts.

## The informed oracle
"Told which sites are wrong" can mean dropping them or correcting them, so both are computed and the limit takes the harder. Correcting was never worse
and was at most 6% better (5.59 m against 5.95 m with all faults together): with ten reports of each vessel, losing a site costs little. Both read an
ANEES of 0.51–0.60 in every scenario, which also checks that the scorer undoes each fault as the simulator applies it. The plain oracle read 1.7 to 1,381, except
with wrong clocks (0.55), where it passes: that scenario tests association and the audit, not the intersection.

## What we got wrong
- **A check stricter than the contract.** It flagged one stale source in a minute of the full coast. The site had reused the label 11 km away, in another
  region, which could not know. A source is now stale only if the region hears the newer report. The same run showed one id in two places, which was real.
- **False tracks at 1,000%.** The grace after a fault took vessels out of the denominator while every false track still counted. Excused vessels now stay in it.
- **The echo scenario did not show a collapse.** It starts with six sensors, so the naive sigma only went from 2.2 m to 0.9 m. `echo-chamber` starts from one radar:
  9.8 m to 0.79 m, with an ANEES of 86, while ours goes from 9.8 m to 8.3 m. That drift is the radar's own: without any echo it ends at 8.1 m.

## Cost
On a shared 32-core machine, a minute of the 3,000-vessel strait is simulated, fused and scored in 4.3 s. From files, scoring alone took 17 core-seconds
and 0.9 GB, and a minute of the full coast 69 core-seconds and 2.4 GB, decoding included. GOSPA runs a sparse assignment on pairs within the cut-off, so it needs no matrix of
12,000 × 12,000.

## Against Stone Soup
`make bench-peers` gave both the same 83,246 reports (10 s of the bay), each on one thread, three times in turn. Stone Soup 1.9.1, with a k-d tree
pre-gate, took 695–741 reports a core-second and `coastpic fuse` 156,000–180,000: 223 to 243 times as many. A first try that left Go all 32 cores read only
169 times, because so short a run then spent half as much processor time again. The run is short for Stone Soup's sake, so ours includes its start-up.
