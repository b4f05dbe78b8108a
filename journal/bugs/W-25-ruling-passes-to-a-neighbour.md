# W-25 A merge passed to other vessels that were given its labels

**How it showed.** A radar let a merged label go, and gave it to a vessel some hundred metres from the other part, 50 s or four minutes later. The two were shown as one.
So were two boats side by side that got both labels after the radars had restarted.

**Cause.** The fix of [W-5](W-5-rulings-lapse.md) took a label back after a gap if it came anywhere that the vessel could have reached, or sailed within 500 m of the other part.

**Fix.** It is not taken back once it has missed 60 steps in which its site spoke and the other part was reported. Nor is it if the vessel could not have got there, or if the label now has another MMSI (`sector/ruled_labels.go`).

That left short gaps, and we took those for hopeless, since a radar that finds its vessel again seemed to send the same reports. It does not. A merge says that two parts are one vessel, so the other part shows where the label must come back.
The sector now keeps each merged label's *station*, the way from it to the other part (`sector/ruled_station.go`). After a gap of over 10 s the label must move as the other part does, and lie in its station or nearer.
The station may keep its bearing, as a radar's offset does, or turn with the course, as a hull does. The slack is 40 m, a fifth of the station's length, and three sigmas.

**Cost.** New fields in the handover. A radar that drops a vessel for over three minutes, or finds it again further from the other part, has not kept that label, so the ruling ends.

**What cannot be told.** A neighbour that gets the label while it lies in that very station, and moves alike, gives the reports that the operator called one vessel. The merge holds for it.

**Tests.** `TestAMergedLabelIsTakenBackOnlyInItsStation`, `TestAMergeDoesNotPassToANeighbourThatSoonGetsOneOfItsLabels`, `TestAMergeDoesNotPassToANeighbourThatGetsOneOfItsLabels` and `TestAMergeDoesNotPassToTwoNeighboursThatGetItsLabels`.

**Attacked.** Stations lost confirmed merges. From radars that report every 12 s, each report counted as a return from a gap, and had to match the other radar's velocity of 6 s before within 2 m/s.
With turns of 2° a second, or speeds good to 1 m/s, 13 of 18 merges had lapsed within five minutes. A gap is now also over two and a half of the label's own intervals (`every_ms`, in the handover).
And the comparison allows for the stated errors of speed, and for a turn between the two reports. No merge then lapsed in 64 runs, half with a gap of 45 s, though one was apart for 10 s after its gap
(`TestAMergeHoldsThoughItsRadarsAreSlowOrUnsureOfTheSpeed`).
One gap then passed for the label's interval. A label that came back for up to 4 s between two gaps of 50 s was not held to its station, and the merge passed to a neighbour 200 m abeam.
The interval now grows only by steps (`TestAMergeDoesNotPassToANeighbourAfterALabelHasFlickered`).
