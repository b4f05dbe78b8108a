# E-1111 A second receiver without a fix blinds a cutter's radar (open)

**Found by** a test of agents and feeds against what real equipment sends.

- **Steps.** with `--moving`, one receiver sends a good GGA each second, and another a void one (as in OpenCPN #2209).
- **Expected.** the targets.
- **Got.** none. The site is `silent`, and the log says that no position has come (3 of 3). In the test the void sentence comes after the good one.
- **Cause.** `formats/radar/own_ship.go:56` lets any sender's bad news undo the good.
- **Fix.** keep each talker's state apart, for all of the own ship's data, and use the best that is fresh.

**Test.** `checks/open/field/E-1111.py`, marked.
