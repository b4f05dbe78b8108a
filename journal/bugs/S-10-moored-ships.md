# S-10 An upgrade took moored ships off the picture, and they returned under new ids

**How it showed.** A ship that broadcast every three minutes was missing from 150 finals after an upgrade, and came back with a new id. A
skip renamed it too.

**Cause.** The handover had ids and no reports, only the open seconds are fused again, and the ids were offered for 30 s.

**Fix.** The handover has the last reports of the labels that are expected less often than every 10 s, in the public form, and the first
step of each memory reads them. A skip brings back no report, since one may have caused the panic. After their 30 s, handed ids wait for as
long as a report would be remembered, and go only to a broadcast with the same label and MMSI that has no id yet. The old program's handover
has no reports, so after the upgrade from it a moored ship is missing until its next broadcast, and then has its id.

**Cost.** New fields in the handover, with up to two reports for each vessel.

**Test.** `TestAMooredShipOutlastsAnUpgradeAndKeepsItsIDThroughASkip`, `TestAnOverdueBroadcastIsShownThroughAnUpgrade`.
The upgrade from the old program has `TestAMooredShipIsShownThroughAnUpgradeFromAVersionThatHandsOverNoReports`, which is marked. To mend it, the new rules would have to
search six minutes of history, some 40 million reports on the full coast, before their first picture. We have not tried that.
