# T-120 A long ship got a dark twin

**Found by** an independent test of scenes.

**How it showed.** One of its two receivers gave no dimensions. It had two tracks 45% of the time.

**Cause.** Only the fix with dimensions is moved to the centre, and only the older of the two could be the other's guest.

**Fix.** Within a hull's length, whichever has no echoes is the guest.

**Test.** `TestAReceiverThatGivesNoSizeMakesNoTwinOfALongShip`.
