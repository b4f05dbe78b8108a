# H-16 One site with a wrong clock made every export read all history

**How it showed.** With one site a year ahead, an export of the last ten seconds read 33 older files of 39.

**Cause.** A seal had one range of times, which then spanned the year.

**Fix.** A seal also has up to eight ranges for itself, and eight for its hour. When there are more, the closest two become one. A site that scatters
its times over many more can still widen them.

**Cost.** Under 1 kB in each seal. Older seals are read as before.

**Tests.** `TestASiteWithAWrongClockDoesNotMakeAnExportReadAllHistory`, `TestReportsOfAnyTimeAreExported`.
