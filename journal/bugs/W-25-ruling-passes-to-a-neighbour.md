# W-25 A merge passed to other vessels that were given its labels

**How it showed.** A radar let a merged label go, and four minutes later gave it to a vessel 400 m from the other part. The two were shown as one.
So were two boats side by side that got both labels after the radars had restarted, 5 km from the merged vessel.

**Cause.** The fix of [W-5](W-5-rulings-lapse.md) took a label back after any gap, if it sailed within 500 m of the other part.

**Fix.** It is not taken back once it has missed 60 steps in which its site spoke and the other part was reported. Nor is it if the vessel could not have got there, or if the label now has another MMSI (`sector/ruled_labels.go`).

**Cost.** A new field in the handover. A radar that drops a vessel for over three minutes, and then gives it the same label, has not kept that label, so the ruling ends.

**Still open** for labels that are used again within reach of the old vessel, either within three minutes or both at once after a silence (`TestAMergeDoesNotPassToANeighbourThatSoonGetsOneOfItsLabels`, marked).
No fix is possible: a radar that loses a vessel for a minute and finds it again sends the very same reports, and there the ruling must hold ([W-5](W-5-rulings-lapse.md)).

**Tests.** `TestAMergeDoesNotPassToANeighbourThatGetsOneOfItsLabels` and `TestAMergeDoesNotPassToTwoNeighboursThatGetItsLabels`.
