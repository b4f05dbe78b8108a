# W-28 A note that reached a sector late went to another vessel

**How it showed.** A sector was given a note an hour after it was written, as it is when a write has stopped halfway. The note went to the vessel that had the same radar labels by then, 8 km away.

**Cause.** A note finds its vessel by the labels that the operator saw, however long ago that was.

**Fix.** After three minutes it goes only by the id and the MMSI.

**Cost.** None.

**Test.** `TestANoteThatComesLateDoesNotGoByLabels`.

**Attacked.** A note that came one to three minutes late still went by its labels, to a vessel 8 km away. It now passes over a track that its lost vessel could not have reached, and the test has those delays too.
It also went by its labels if its vessel had kept its id under new ones, or had never been in that sector. A late note now stays with an id that the watch has followed meanwhile.
And its act has the new fields `lat` and `lon`, which bound where the labels may be (`TestALateNoteDoesNotGoToTheVesselThatHasTakenItsLabels`).
But if two ships' tracks had swapped ids meanwhile, it then stayed with the id, and took the other ship's MMSI for good. It now follows its own MMSI from that id, as one that came in time does
(`TestALateNoteFindsItsShipThoughAnotherHasTakenItsID`).
