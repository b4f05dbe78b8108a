# S-10 An upgrade took moored ships off the picture, and they returned under new ids

**How it showed.** A ship that broadcast every three minutes was missing from 150 finals after an upgrade, and came back with a new id. A
skip renamed it too.

**Cause.** The handover had ids and no reports, only the open seconds are fused again, and the ids were offered for 30 s.

**Fix.** The handover has the last reports of the labels that are expected less often than every 10 s, in the public form, and the first
step of each memory reads them. A skip brings back no report, since one may have caused the panic. After their 30 s, handed ids wait for as
long as a report would be remembered, and go only to a broadcast with the same label and MMSI that has no id yet.

The handover of bd2a8d3 has labels and no reports, and in a rolling upgrade that program logs it. So before it takes over, each replica finds those labels' last reports in the log and in history (`sector/slow_search.go`).
It reads the last 20 s of the receivers' scans, and goes back for up to six minutes for those that still lack a label. It judges them again, since not every copy has the verdicts, so a late or conflicting report does not count.
All replicas read the same records, and so does a later replay. Stored tracks would not do: they have no sources, and killed nodes keep different ones.

**Cost.** New fields in the handover, with up to two reports for each vessel. The upgrade from bd2a8d3 waits for the search: on the full coast and two cores, each minute of history took 0.3 s to pass over, and 2.3 s with every receiver wanted.
Twelve of its 47 receivers were wanted beyond the first 20 s, so we expect about 6 s there. We have not timed such an upgrade.
It also waits if only a silent node may have a part of those minutes. What every node has lost is passed over, and its ships are missing until they broadcast.

**Test.** `TestAMooredShipOutlastsAnUpgradeAndKeepsItsIDThroughASkip`, `TestAnOverdueBroadcastIsShownThroughAnUpgrade`, `TestAMooredShipIsShownThroughAnUpgradeFromAVersionThatHandsOverNoReports`
and `TestNewRulesFindAMooredShipsLastReportInHistory`. `TestAMooredShipIsShownThroughARollingUpgrade` runs the old program itself, given `-earlier`.

**Attacked.** At a receiver that reports others every second, a ship that broadcast in the handover's open seconds was missing before that. One whose last message came twice, a second apart, was missing until its next.
Now a label counts as steady only by four reports of its own (`TestAMooredShipIsShownThroughAnUpgradeWheneverItBroadcasts`). A replica with an empty disk, a hole, or a damaged seal or table finds the same as its peer with
the third node dead, and nothing else while it is alone (`TestEveryReplicaFindsTheSameMooredShipsOrWaits`). We did not try a restore, or a replay once those minutes have expired.
