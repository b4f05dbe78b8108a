# T-440 One stuck track got a radar called hung between its looks

**Found by** an independent test of [T-282](T-282-hung-radar-with-a-live-fix.md)'s fix, which caused it. No release had it.

**How it showed.** The radar looked each 3 s, and sent its table each second. A ship that sank under it raised no `lost`.

**Cause.** `judgeEchoes` asked only whether an echo had moved in its newest report.

**Fix.** No echo may have moved for as long as the stuck one must have stood. Through `fuse`, `lost` is raised on three seeds. It costs nothing that we saw.

**Test.** `TestOneStuckTrackDoesNotHangARadarThatRepeatsItsLooks`.
