# H-230: A division's new half denied the stored pictures of the whole

**Found by** simulated seed 71110: a node answered 404 for a second that a console had been served.

**How it showed.** After an upgrade, a sector divides. Until the new half closes its first stretch, a picture of the older rules is "not kept" there.

**Cause.** A half that takes its state from the whole skips recovery, which is what notes how far the files reach. So every earlier second passed for one of the open stretch. Trails go by the same note.

**Fix.** `takeHeir` notes that the pictures up to the fork are in files.

**Test.** `TestANewHalfNeverDeniesAStoredPictureOfTheWhole`.

**Cost.** Until the whole's last stretch is closed, a request that needs it gets 503.
