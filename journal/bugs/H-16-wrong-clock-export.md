# H-16 One site with a wrong clock made every export read all history

**How it showed.** With one site a year ahead, an export of the last ten seconds read 33 older files of 39.

**Cause.** A seal had one range of times, which then spanned the year.

**Fix.** A seal also has up to 256 ranges for itself, and eight for its hour. When there are more, the closest two become one.

**Cost.** Under 1 kB in each seal, and up to 13 kB while a site scatters its times. Older seals are read as before.

**Tests.** `TestASiteWithAWrongClockDoesNotMakeAnExportReadAllHistory`, `TestReportsOfAnyTimeAreExported`.

**Attacked.** A site that scattered ten scans a second over two months filled the eight ranges that a stretch had at first, so it has more now (`TestASiteThatScattersItsTimesDoesNotMakeAnExportReadAllHistory`).

**Still open** for a site that sends hundreds a second (`TestASiteThatFloodsWithScatteredTimesDoesNotMakeAnExportReadAllHistory`, marked). Exports are slow then, but right.
No summary of bounded size can end that, and a hostile site can as well put one report of any chosen time into every stretch.
