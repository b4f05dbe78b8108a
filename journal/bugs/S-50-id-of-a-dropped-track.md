# S-50 A track that working radars had dropped left its id, note and MMSI to another vessel

**Found by** a tester of the fixes to the tracker. Two of our own fixes caused it, and no release had it.

**How it showed.** Two radars dropped a boat, and 40 or 120 s later gave its label to another, up to 2 km off. That one got its id and note, and its MMSI if it had switched off.

**Causes.** A vessel that has gone is known again by its labels only at sites that fell silent.
- Since [S-34](S-34-ids-in-a-short-outage.md), a working site passed for a silent one if it scanned in the first half of the second.
- The second fix of [T-46](T-46-dark-ship-after-an-outage.md) kept the labels of every ship that had switched off.

**Fix.** A site that has scanned twice without a track has dropped it. A ship that has switched off is known again in a shadow only for a minute, and only where it was heading.

**Cost.** Such a ship loses its MMSI after a longer shadow, or one in which it turns. Nothing then tells it from a newcomer.

**Test.** `TestATrackThatWorkingRadarsHaveDroppedLeavesItsIDAndMMSIToNoOther`. It failed first.
