# T-102 A radar that slipped after its last check broke the bound

**Found by** an independent test of the fusion.

**How it showed.** Its witness fell silent, and its bearing then slipped by 1.2°. Its tracks were 250 m off, with a bound of 135.

**Cause.** Learned offsets were forgotten as a random walk, in two hours. A fault is no random walk.

**Fix.** An offset that nothing has checked for about 10 s gets its whole tolerance back.

**What failed.** At first any comparison counted as a check of all three offsets: see [T-241](T-241-buoy-checks-a-bearing.md).

**Test.** `TestARadarThatSlipsAfterItsLastCheckKeepsItsBound`.

**Cost.** More tracks are `unchecked`. With the fixes of that time together, on seeds 7001 to 7003: 0.8% for 0.4% in `harbour`, and 75% for 2.5% in `attack-pair`.
