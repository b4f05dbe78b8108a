# W-224, W-230, W-233 A site's short break cancelled a `lost` or `ais_off` alert for good

**Found by** independent tests of the core and of the clients, each by itself.

**How it showed.** A ship vanished from two radars and two receivers. Ten seconds later one of the four, or the whole cluster, was silent for 20 s. No alert ever came. When the nearer of two receivers died, the switch-offs of that moment raised nothing.

**Cause.** The watch remembered only the one site of each kind in whose range a vessel lay deepest. That site had to work without a break until the alert was due, and then there were 10 s in which to raise it.

**Fix.** Up to three further sites of each kind that held the vessel can bear witness. If all have a break, the time begins again when one is back.
A dark vessel gets that second chance only if its sites sent 8 s of scans without it before their break. Otherwise each one that came back unrecognised from an outage would be called lost.
Counting any site in nominal range was rejected: a radar behind a headland would call every vessel lost when its neighbour died.

**Attacked (W-261).** When a receiver died whose feed a neighbour passed on, that neighbour accused every ship of `ais_off`. If over four vessels go with their deepest site, the others now bear no witness, for `lost` too.
Up to four can still be accused so, since for a few ships the input is that of true switch-offs (`TestASiteThatOnlyPassedOnADeadOnesShipsAccusesNone`).

**Cost.** 72 bytes for each vessel. `coastpic drill` on seeds 9101 and 9102, with the fix of [W-58](W-58-small-lies-alert-late.md) too:

| | before | after |
| --- | --- | --- |
| `bay+real+incidents`: sinkings found, of 16 | 12 | 14 |
| needless `lost` | 0 | 0 |
| needless `spoof` | 0 | 6 |
| `harbour+real+incidents`: needless `spoof` | 2 | 3 |

**Tests.** `TestASitesBreakOnlyDelaysALoss`, `TestASecondReceiverTellsOfASwitchOffWhenTheNearestDies`. The three cases that showed it pass on real nodes.
