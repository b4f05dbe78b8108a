# S-333 One final showed an id twice

**Found by** our own test of vessels that loiter on a border, on 2 seeds of 120.

**Cause.** An id lapsed on one vessel of a close pair, and a second later on the other. Both got the same successor.

**Fix.** A final mixes the successor again if a track has it already. It costs nothing.

**Test.** Seed 45 of `TestNoVesselIsLeftToASectorThatHasItsIDOnAnother`.
