# E-484 A TTD did not end a radar's lost AIS target

**Found by** an independent test of the latest fixes, by reading.

**How it showed.** The target `via-ais:8` was lost, and the reader ended `8`.

**Cause.** The label was marked only for a target that was tracked.

**Fix.** The end has the label that the target's last TTD gave.

**Test.** `TestALostTargetEndsUnderTheLabelThatItHad`.

**Cost.** None.
