# H-16 One site with a wrong clock made every export read all history

**How it showed.** With one site a year ahead, an export of the last ten seconds read 33 older files of 39.

**Cause.** A seal had one range of times, which then spanned the year.

**Fix.** A seal also has up to eight ranges for itself, and eight for its hour. When there are more, the closest two become one.
A seal that uses all eight also lists every 4 s in which one of its scans has its time (`shelf/cells.go`). So an export reads only the files that have a report within seconds of its times.

**Cost.** Under 1 kB in each seal, and about 3 bytes for each scan whose time is scattered. Beyond some 2,000 such scans a second the list is made coarser, to stay under 64 kB. Older seals are read as before.

**Tests.** `TestASiteWithAWrongClockDoesNotMakeAnExportReadAllHistory`, `TestReportsOfAnyTimeAreExported`, `TestASealMayHoldEveryTimeThatItHasHoweverMany`.

**Attacked.** Ranges alone were not enough. A site that scattered ten scans a second over two months filled eight, and one that sent hundreds filled 256
(`TestASiteThatScattersItsTimesDoesNotMakeAnExportReadAllHistory`, `TestASiteThatFloodsWithScatteredTimesDoesNotMakeAnExportReadAllHistory`).
A hostile site can still put a report of a chosen time into every stretch. An export of that time must then read them all, since it must list those reports.

**Attacked.** 6,000 seals were given up to 3,000 random times each, with the least and greatest that there are. None ruled out a time that it or its hour had.

**What is left is marked** by `TestASiteThatPutsOneTimeIntoEveryStretchDoesNotMakeAnExportReadAllHistory`.
