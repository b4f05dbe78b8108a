# E-10 Some numbers were 300 times dearer to read than others

**How it showed.** A flood of bodies full of `5e-324`, all refused, left the picture 17 s old on four cores.

**Cause.** Where the standard library's quick method fails, it takes time in proportion to the exponent. We converted even the numbers that we skipped, before the scan had a place in the queue.

**Fix.** A number that is skipped has only its form checked. One that is used, and is far from 1, is worked out in whole numbers, to the same bits (`api/json_long_number.go`).
And whatever else may be dear, a gateway decodes one of a site's scans at a time, and gives the site a quarter of a core for it, of which it can save up ten seconds.

**Cost.** A site that is beyond that is answered `retry`.

**Tests.** `TestNoNumberIsFarDearerToReadThanOthers`, with a new case for fields that are used; `TestNumbersFarFromOneAreReadAsInTheStandardLibrary`; `TestAFloodOfTinyNumbersStopsNoOtherSiteAndNoPicture`.

**A bug of that fix.** A site was at first charged by the clock, so on a node that was short of cores an honest site's scans were refused as too dear. `TestABacklogOnOneConnectionDoesNotBlockItself`
failed so on busy cores. It is now charged its thread's processor time (`TestASiteIsNotChargedForTimeInWhichTheNodeHadNoCoreForIt`).

**Attacked.** Unpacking was not charged. A megabyte of empty gzip blocks took 0.2 s, so 5 MB a second took a core of each node. It now has a quarter of a core too (`TestASiteIsChargedForUnpacking`).
