# K-21 One receiver within its limits overloaded its sector

**Found by** the trials of [limits](../limits.md).

**How it showed.** One real node had four cores of a busy machine, and one receiver, which reported each of its moored vessels every 20 s for a minute. One run each:

| vessels | the oldest picture | peak memory |
| --- | --- | --- |
| 50,000 | 2 s | 2.6 GiB |
| 60,000 | 8 s | 3.6 GiB |
| 75,000 | 14 s, and rising | 3.6 GiB |
| 100,000 | 20 s | 5.0 GiB |

**Causes.** The default of 200,000 vessels had never been measured against a node. And the limit counts MMSIs, while the work goes by tracks: `siege --attack memory` has ten MMSIs under ever new labels.

**Fix.**

- The default is 50,000. The rest are `invalid`, with the reason.
- The tracker's last bound follows a site's limits, and is 75,000 at the defaults. It was 300,000. That was too few for a receiver: see [T-340](T-340-accepted-vessels-not-shown.md).
- A site with 24,000 tracks keeps only 4,000 that had a single report, or whose MMSI has a newer track (`tracking/litter.go`). It is then `suspect`.
- A full receiver refused a beacon, whose MMSI is always new. Calls for help now have 1,000 places beyond the limit.
- For six minutes after an upgrade the old default holds. A replay would otherwise refuse reports that the old rules had accepted.

The feed of 100,000 then had half of its reports refused. The oldest picture was 2 s old, and the node took 3.0 GiB.

| `siege --attack memory` | core-seconds a second | tracks shown | heap, MiB |
| --- | --- | --- | --- |
| before | 14.2 | 270,180 | 1,344 |
| a bound of 90,000 tracks | 7.6 | 85,170 | 792 |
| and few repeated MMSIs | 7.9 | 78,022 | 762 |
| and few single reports, with the bound at 75,000 | 4.1 | 48,208 | 584 |

To count labels in place of MMSIs would refuse aloud. But it would also refuse an honest receiver that numbers its messages, which works today.

**Cost.** A feed of over 50,000 vessels needs its limit raised, and larger nodes.

**What is left** is [E-9](E-9-refused-text.md): a hostile site at its limits still takes about four cores. A full receiver takes two, so four cores cannot carry it beside the whole coast.

**Tests.** `TestAReceiverWithinItsLimitsGrowsASectorByNoMoreThanTheAim`, `TestEverNewLabelsDoNotPileUpAtTheDefaultLimits`, `TestAFullReceiverStillHearsACallForHelp`, `TestWhatEarlierRulesAcceptedByTheirDefaultIsAcceptedAgain`.
