# W-59 The upgrade from c3c00e42 forgot former ids, and merged vessels

**How it showed.** One real node of c3c00e42, with five moored vessels. A had a note and was merged into B, and X into Y. A and X then ended, and B was merged into S.
The node was stopped and started again, and the last merge was undone.

| started again with | A, B and X lead to | the note is on |
| --- | --- | --- |
| c3c00e42 | B, B, Y | B |
| 6318484d | 404, 404, 404 | S |
| the fix | B, B, Y | B, and `unconfirmed` for a reason that was not traced |

**Cause.** The conversion prefers a handover, and threw away the register that it had filled from the checkpoint. A handover has former ids only for lost vessels and on notes.
It also leaves out a vessel that a merge draws under another's id. The one test of the register's migration read a checkpoint alone.

**Fix.** The register is filled from the checkpoint and the notes' lines. A merged vessel is made from the act, which has its id, and the ruling, which follows its labels.

**Left.** An id that changed after the last checkpoint, and had no note, is in neither file.

**Test.** `TestFormerIDsAndMergedVesselsOutlastAHandover`.

**A `skip`** lost them too, since it made the watch anew from a handover. That now has every shown vessel's former ids (`TestAHandoverKeepsTheFormerIDsOfAVesselWithoutANote`).

**A second try.** The first fix of `skip` handed over a flat list of former ids, and an undone merge then left a note on the wrong vessel (`TestARenamedCraftGetsItsNoteBackFromAMergeAfterASkip`). The register is now handed over whole.

**What is left is marked** by `TestTheUpgradeFromTheThirdFormatKeepsAnIDThatHasJustChanged`, with the real c3c00e42: 5 former ids of 24 led nowhere.
