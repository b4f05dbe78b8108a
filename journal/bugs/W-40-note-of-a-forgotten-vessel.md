# W-40 The note of a vessel that was long gone could not be changed or removed

**Found by** the tester of the clients.

**How it showed.** Once 2,048 more dark vessels had come and gone, the note could still be read, and counted towards the 4,096. A `PUT` got 404.

**Cause.** A write needed the vessel, which the watch had forgotten.

**Fix.** The note itself is enough.

**Cost.** None.

**Test.** `TestTheNoteOfAForgottenVesselCanBeChangedAndRemoved`. It failed first.
