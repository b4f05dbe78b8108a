# T-345 A dark craft that leaves a radar vanishes if velocities are rounded (open)

**Found by** an independent test of the fusion, through `fuse` and on a running node. 20d1e383 has it too. It breaks PP8 and PB15. The fix of [T-90](T-90-finals-that-lacked-tracks.md) does not cover it.

**How it shows.** An exact radar with little process noise looks each 3 s, rounds its velocities, and allows for that in `cov`. A craft leaves from 2 km at 12 m/s, and is measured at each look. With rounding to 0.5 m/s, it is missing from 101 to 116 of 116 finals, on 4 seeds of 4. With ASTERIX's 0.25 m/s, it is missing from 3 to 39, on 6 seeds of 16.

**Likely cause,** not traced. `isReckonedTo` takes the same velocity and a wider ellipse for coasting, unless `onlyRecedes` excuses it. That the position still jolts is not enough to clear it.

**Fix.** None has been tried, for lack of time.

**Test.** `TestACraftThatLeavesARadarWhichRoundsVelocitiesToAKnotIsShown` is expected to fail. The craft is missing for 33 to 60 s of 116 on six seeds. It passes without the rounding.
