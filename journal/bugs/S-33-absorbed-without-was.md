# S-33 A boat was folded into its neighbour, with no `was`

**How it showed.** On `demo`, seed 4161, with no fault, a dark boat was missing from six finals. Its reports were in the track of a broadcasting boat 14 m away, which did not list its id.

**Cause.** All its strands went to the neighbour in one step, and some of the neighbour's came the other way. So its group was not empty, and handed on nothing, but was too doubtful to show.

**Fix.** A vessel lists the id of a hidden one whose strands it has mostly taken (`noteAbsorbed`). The hidden one keeps the id, and has it when it is shown again.
The tracker cannot always part boats so close, so the two are still one track for those seconds. That is flagged `ambiguous` (`flagAbsorbers`).

**Cost.** One more pass over the sources in each step, and two over the vessels. That run has 2,164 flags where it had 2,151.

On `harbour`, seed 11, we then found 42 established ids that vanished while their labels were in another track. All were listed but one, a coasting track with a single label.

**Tests.** `TestAVesselListsAHiddenNeighbourWhoseStrandsItHasTaken` and `TestAVesselIsAmbiguousWhileANeighbourThatItListsIsHiddenAndReported`.

**Attacked.** The watch took the listing for a merge. A ship that had switched off came back with no past, and its MMSI and its note stayed with the dark boat beside it. The watch now keeps the last vessel that each has swallowed,
for ten minutes, and gives it back when its id is shown again (`TestAVesselThatIsShownAgainTakesItsPastBackFromTheNeighbourThatListedIt`). The neighbour also went on listing the id for a minute, in which a real loss would
have passed for a merge. It now stops (`TestAVesselThatIsShownAgainIsNoLongerListedByItsNeighbour`). The note is shown on the neighbour while the two are one track.
