# H-35 Just after a division, the new half's old pictures were said not to be kept

**Found by** the tester of the core.

**How it showed.** For 0.1 to 28 s after a division, every node answered 404 for a picture from before it that only history had.

**Cause.** The new half's history had no clock until it had recovered, and took every second for one of the future.

**Fix.** Until then it answers 503.

**Cost.** None.

**Test.** `TestTheNewHalfOfASectorDeniesNoPictureBeforeItHasRecovered`.
