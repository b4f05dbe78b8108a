# W-50 A merge of a coasting track hid the next vessel to get its label

**Found by** the tester of the untried parts.

**How it showed.** A radar dropped label 7 and went on with label 8. The operator merged the two tracks while the first was coasting. Within three minutes the radar gave label 7 to a vessel 5 km away, which was never shown.

**Cause.** An act had only the identities of its reports. The sector took a label's next report for the operator's vessel, wherever it lay, and followed it from there.
That held for any label of a merge or a split that was not reported again, and for any sector that had yet to hear it.

**Fix.** The desk logs, beside each report, where its label then was (`fixes`), and every sector follows the label from that. A merged label has its [station](W-25-ruling-passes-to-a-neighbour.md) from the start.
A report that the console names, and that has left the track since, is placed near the track.
A sector that first hears the labels after a turn must now find them side by side, so that no longer needs both to be reported in one second.

**Cost.** An act has a new field, of about 200 bytes for each report. An act that an earlier version logged has none, and is followed as before.
Two labels without an MMSI, over 500 m apart, lose their merge if the vessel turns sharply and then enters a sector that has not heard them. That was so only after three minutes.

**Tests.** `TestARulingOnALabelThatHasEndedLeavesItsNextVesselAlone`, `TestAMergeOfACoastingTrackDoesNotPassToTheNextVesselWithItsLabel` and `TestAMergeHoldsAfterAGapThoughItsRadarsReportInTurn`.

**Attacked** on a live cluster. The second track of a merge got no places, so half of all such merges still hid the vessel. It is mended (`TestAMergeSaysWhereTheLabelsOfBothItsTracksAre`).

**Closed.** `migrate` ends each merge and split that has no fixes, and names it. `TestAMergeThatDoesNotSayWhereItsVesselsWereIsEndedAndNamed`.
