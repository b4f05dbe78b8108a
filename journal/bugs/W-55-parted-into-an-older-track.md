# W-55 After splits and merges were undone, a note or a former id stayed with the wrong vessel

**Found by** the random rulings of the tester of the clients.

**How it showed.** Three vessels with notes got up to three merges and splits, which were all undone. In 3 rounds of 211, one kept another's note, or a former id gave another's.

**Causes.**
- The watch looked for a parted vessel only among new tracks. One that was split before the merge goes back to its other half, which is not new.
- A former id gave the newest note that had ever been on it, though a merge had only lent it one.
- If two tracks listed an id that ended, it went to the last in order of id.

**Fix.** Any track within 1 km that takes the labels counts. A former id of a shown vessel gives only that one's note. An id that two tracks list goes to the nearer.

**Cost.** None.

**Tests.** `TestANoteAndAnIDGoBackToATrackThatWasShownAllAlong`, of which 5 cases in 12 failed first, `TestAnIDThatTwoTracksListGoesToTheNearer` and `TestAFormerIDDoesNotGiveANoteThatAMergeOncePutOnIt`, which failed first.
