# T-101 A slow copy of a radar was a second witness

**Found by** an independent test of the fusion.

**How it showed.** A site repeated a turned radar's tracks 6 s later. They had two witnesses, and lay 180 m off with a bound of 47 to 120.

**Cause.** Sites were compared by their present positions, where a few seconds' age looks like independence.

**Fix.** Carrying a track on leaves its velocity as it was. Each local track keeps its last 16 velocities, and one that repeats another's is taken for that site's (`copies.go`).

**What followed.** [T-240](T-240-copies-that-differ.md).

**Test.** `TestALateCopyIsNoWitness`.

**Cost.** About 70 bytes for each local track.
