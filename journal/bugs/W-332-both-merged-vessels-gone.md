# W-332 An undo listed only one of two merged vessels that had gone

**Found by** an independent test of W-107's fix.

**How it showed.** Two merged vessels vanished 48 s apart. After the undo one was listed, with both notes, and the later place could be erased.

**Cause.** `loseAbsent` parted a vessel only from a host that was shown.

**Fix.** It parts from a lost host too. The track's last sighting, and its alert, go to the vessel that was reported last.

**What failed.** With only that, a dark vessel that got its id back while it coasted was forgotten as fleeting. It now takes the track's age.

**Cost.** An alert that was raised before the undo still names the track's id of that time.

**Test.** `TestBothVesselsOfAMergeThatHaveGoneAreLostOnceItIsUndone`. On a running node 4 of 4 pairs have both listed, each with its own note.
