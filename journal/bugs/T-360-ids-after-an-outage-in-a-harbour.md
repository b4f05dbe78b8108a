# T-360: After an outage in a harbour, ids changed or moved without saying so

**Found by** two of CI's tests, after the fixes of W-57 and of close passes: `TestIDsInAHarbourLastThroughAShortOutage` and `TestEveryIDThatAnOutagePutsOnAnotherVesselIsFlagged`. Neither test was changed.

| cause | fix |
| --- | --- |
| W-57's fix moved a doubtful former id to `maybe_was` in the very second of the change | It stays in `was` for 3 s first |
| A ship proved its id by its MMSI. 16 s later its broadcast left for another group, and the id stayed on a neighbour's echoes, unflagged | For 30 s after a gap, the proof lapses if the MMSI leaves |
| A group that was first shown with half of a track's sources listed that track's id only if it had been made in that step | An older group does too |

The last two were old flaws that the other fixes brought into these scenes. Each was traced on one seed, and its rate on others has not been measured.

**What failed.** Undoing W-57's fix mended only the first. Listing an id on both heirs of an emptied group did nothing, since this group was not emptied.

**Cost.** For 3 s a neighbour's `was` can have the id of a vessel that is later found to be lost.
