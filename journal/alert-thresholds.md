# What raises an alert, and what quiet costs

**Outcome.** With vessels as points, the alerts meet their limits except for switch-offs, where vessels at rest pull the share under 90%.
With real hulls and untrustworthy labels they also miss a few points of the passes, and raise twice the needless alerts allowed.
Where radars leave gaps they raise over five times as many.

`coastpic drill`, seeds 8201 to 8203, ten minutes each. Nothing was tuned on them. The needless alerts are from the same scenarios with `+long` and no incidents.

| | limit | `bay+incidents` | `bay+real+incidents` |
| --- | --- | --- | --- |
| distress within 2 s | all | 24 of 24 | 24 of 24 |
| zone entries within 10 s | 95% | 40 of 40 | 46 of 46 |
| passes within 50 m, 30 s ahead (with both under way) | 80% | 82% (92%) | **77%** (85%) |
| collision alerts for each pass within 100 m | 3 | 1.3 | 1.7 |
| switch-offs within 3 minutes (under way) | 90% | **88%** (96%) | **80%** (91%) |
| spoofers by over 150 m | 70% | 30 of 30 | 27 of 30 |
| sinkings; dragging anchors; rendezvous | | 20 of 24; 8 of 9; 8 of 9 | 15 of 24; 6 of 9; 7 of 9 |
| needless, in ten minutes for 500 vessels | 1 | 0.3 | **2.0** |

The real Solent raised 7 alerts where 8.5 are allowed, and Australia **3** where 2.1 are, all for collision. `patchy+long` raised **5.7** needless ones.
The passes vary with the seed: one commit earlier, seeds 8101 to 8103 gave 76% and 67%, and `harbour` 51%. On seed 8101 `strait` gave 87% of
passes, 1.6 needless alerts, and only **60%** of switch-offs: a receiver in a relay loop passes the MMSI round for ever, so the track never turns dark.
On `attack-all`, seed 1, **57%** of vessels in a spoofed area were caught, since relays repeat the false position and the tracker does not dispute it.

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

## Wrong guesses

- **"Not under command" is distress.** Seventeen ships off Australia said so in seven minutes. Now only a change to that status counts.
- **A lasting `disputed` flag is a spoof.** On `bay+real` that gave 28 needless alerts in ten minutes: boats at berths, tugs in a ship's echo, and beacons.
  Now a broadcast that jumped, or that radars overrule, needs 20 s. One that is merely unseen needs 60 s; 150 s if it is stopped or radars once agreed with it; and 400 s
  where fewer than four are in range. Asking 400 s everywhere cut the spoofers caught on `wrong-identity` from 88% to 72%.
- **Two sites that lose a dark vessel together have lost something real.** Relays pass false echoes on. It now takes up to four, and 80 s of track.
- **A switch-off can rest on the watch's own memory of the MMSI.** That caught no more than the tracker's, and raised 9 needless alerts against 5.
