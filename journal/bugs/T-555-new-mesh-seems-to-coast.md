# T-555 Vague radars that begin to intersect lose all their vessels for half a minute (open)

**Found by** a sweep of 200 fresh random loops, in one honest twin.

**How it shows.** Five radars with echoes of 146 m, every 6 s, begin to intersect each other's tracks. About 40 s later the picture has none of their 22 vessels, for 32 s. 18c5b366 misses as many.

**Cause.** Each site's own echo now has a ninth of the weight, so its ellipses grow by over 5% a look for a while, and its velocities change little.
`isReckonedTo` takes that for a lost track that a loop hands round. The tracks seem to coast, and are dropped. Without that rule, three such scenes miss no vessel-second, for 191 to 242.

**Tried.** Counting a report as perhaps measured if its velocity changed and its place jolted by over 3 m. That mends those three scenes too.
But it also lets one echo of clutter make up for a whole gap, and a stirred lost track may jolt as much. It was not shown to be safe for lost ships, so it was left out.

**Test.** `TestVagueRadarsThatBeginToIntersectKeepTheirVessels` is marked as expected to fail.
