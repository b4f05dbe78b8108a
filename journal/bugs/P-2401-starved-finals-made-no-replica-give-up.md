# P-2401 Finals that starved made no replica give up (fixed)

**Found by** CI, and then by repeating `TestNodesThatAreShortOfCoresComputeEachSectorOnceAndStayOnTime`: 9 of 24 runs failed. It came with the fixes of P-1002 and P-1003, and was never released.

**How it showed.** Each node had cores for a sector and a half, and computed two. No replica gave up, the finals lost ground for four minutes, and then the pictures were late.

**Cause.** A replica took itself to be short of cores only when its newest step fell behind. Finals now wait for a slow neighbour, and live steps overtake them meanwhile, so the newest step stayed on time.

**Fix.** A replica is also short when its finals have gained no second for 8 s, and its node's steps take over a second for each second (`finalsStarve`).

**Test.** That one, unchanged: 24 of 24 runs pass.
