# What raises an alert, and what quiet costs

Passes here are between centres. [few-alerts.md](few-alerts.md) has the later rules, and figures between hulls.

**Outcome.** Distress, zone entries and spoofers meet their limits. The real Solent and Australian recordings are [just within their allowance](bugs/W-34-recordings-over-their-allowance.md).
**Still missed:** switch-offs by one point; and with real hulls, close passes, and needless alerts by nearly three times.

`coastpic drill` at commit ac3f3de, on seeds 8001 to 8005, ten minutes each. No alert was tuned on them, and we ran them once.
In brackets are seeds 201 to 205 at a597e12. Seeds differ by several points, so the passes of `bay+incidents` are at their limit, not safely over it.

| | limit | `bay+incidents` | `bay+real+incidents` |
| --- | --- | --- | --- |
| distress within 2 s | all | 40 of 40 (40) | 40 of 40 (40) |
| zone entries within 10 s | 95% | 100% (100) | 97% (100) |
| passes within 50 m, 30 s ahead | 80% | 82% (77) | **76%** (72) |
| the same, with both under way | | 93% (88) | 85% (82) |
| collision alerts for each pass within 100 m | 3 | 1.4 (1.4) | 1.7 (1.6) |
| switch-offs within 3 minutes | 90% | **89%** (93) | **89%** (88) |
| the same, under way | | 95% (100) | 98% (98) |
| spoofers by over 150 m | 70% | 98% (98) | 90% (96) |
| sinkings; dragging anchors; rendezvous | | 80%; 93%; 80% | 60%; 67%; 53% |
| needless, in ten minutes for 500 vessels | 1 | 0 (0.2) | **2.7** (2.8) |

Of the 21 needless alerts, 17 are spoofs. The Solent raises 7 or 8 alerts where 8.5 are allowed, and Australia 2 where 2.1 are. The thresholds were tuned on both, and neither has a dark vessel.
The Danish minute was held out. It raises no collision, and three alerts for ships that state distress themselves.
On earlier commits `patchy+long` raised **5.7** needless alerts, `harbour` gave 51% of passes, and `attack-all` 57% of spoofers. Those were not run again.

## Can the drill be believed?
Its tests plant alerts that are a second late, of another vessel or kind, or needless. They found one fault: an incident excused an alert that came before it.
Mending that changed no figure of `bay+real+incidents` on seeds 201 to 205. It is still lenient in three ways. An alert is timed by its picture's second, not by when a console hears it.
A second alert for one incident is not needless, nor is any alert about a spoofer. And a collision alert counts if it is open at any time from 60 to 30 s before the pass.

## Distress
We traced the one call in 48 that was late, and it was the drill's mistake. A radar had pinned a beacon's MMSI and status on a ship, 26 s before that ship grounded.
The drill now goes by MMSI. But another seed then showed a real defect, with 1 call of 8 in time. A radar passed the beacons on before a slow receiver reported them,
and their tracks were judged like any lone echo, and hidden for 3 to 5 s. A call for help is now shown at once, from any site.

## Switch-offs
A receiver in a loop of relays keeps an MMSI on a radar's track for ever, so the vessel never turns dark. Such a receiver gives itself away by holding vessels that have no MMSI.
So a vessel under way has also switched off once the other receivers have dropped it. Seeds 6 to 10:

| | points | real hulls | needless switch-offs in five runs, real hulls |
| --- | --- | --- | --- |
| without the rule | 74% | 82% | 2 |
| after 65 s | 91% | 89% | 11 |
| the same, only for hulls of 30 m and more | 82% | 85% | 2 |
| **after 80 s** | 91% | 89% | 4 |

Our first try took one such vessel for proof of relaying. A mix-up then struck an honest receiver off, and raised 85 alerts in one run.
It now takes four, and a receiver that has been struck off accuses nobody. What remains is vessels at rest, which broadcast only every three minutes.

## Collisions: harbours against recall

Closest approach, sparing only tugs and vessels in company, raised 105 alerts in the Solent and 28 in Australia, nearly all among berths. No chart says where the berths are, but stopped vessels do.
The rows are from two sweeps, on seeds 1 and 2, so compare within each. The share is of passes within 50 m.

| quiet when | Solent | Australia | `small` |
| --- | --- | --- | --- |
| only for moored vessels, and slow approaches to stopped ones or by tugs (seed 1) | 33 | 13 | 75% |
| also with two stopped vessels within 400 m | 6 | 3 | 70% |
| the same, asking a chance of 15% in place of 30% | 12 | 3 | 74% |
| the same, looking 60 s ahead in place of 45 | 8 | 3 | 71% |
| two within 400 m, and only under 6 m/s (both seeds) | 11 | 5 | 76% |
| **two within 300 m, and only under 7 m/s** | 7 | 3 | 76% |

We expected a longer look ahead to buy recall. It bought little, since most of the misses that remain are vessels that turn in the last 30 s.
So 80% of *all* passes and a quiet Solent cannot both be had where many passes are among berths.

Between vessels under way, the chance that is asked matters more. With `bay+real+incidents`, seeds 1 to 5:

| chance asked, of two broadcasts; with a dark vessel | Solent | Australia | passes | alerts for each |
| --- | --- | --- | --- | --- |
| 30%; 30% | 8 | 3 | 73% | 1.4 |
| 15%; 15%, and 60 s ahead | 22 | 3 | 81% | 2.3 |
| 50%; 12%, and 60 s ahead | 10 | 2 | 78% | 2.0 |
| **45%; 12%** | 8 | 2 | 76% | 1.7 |

So the limit on passes can be had for nearly three times the Solent's alerts. No recording says what the lower chance costs among real dark craft.

## Wrong guesses

- **"Not under command" is distress.** Seventeen ships off Australia said so in seven minutes. Now only a change to that status counts.
- **A lasting `disputed` flag is a spoof.** On `bay+real` that gave 28 needless alerts in ten minutes: boats at berths, tugs in a ship's echo, and beacons.
  Now a broadcast that jumped needs 20 s, and one that radars overrule 45 s. One that is merely unseen needs 60 s; 150 s if it is stopped or radars once agreed with it; and 400 s
  for a tug, or where fewer than four are in range. Asking 400 s everywhere cut the spoofers caught on `wrong-identity` from 88% to 72%.
  Most needless alerts are still spoofs: honest craft beside a long dark ship, and ships that describe themselves wrongly, which the tracker disputes for minutes.
- **Two sites that lose a dark vessel together have lost something real.** Relays pass false echoes on. It now takes up to four, and 80 s of track.
- **A switch-off can rest on the watch's own memory of the MMSI.** That caught no more than the tracker's, and raised 9 needless alerts against 5.
