# H-18 One lost seal stopped the exports of other times

**How it showed.** With every copy of an hour's first seal damaged, an export of ten seconds, six minutes later, failed.

**Cause.** Every export reads the first seal of each hour.

**Fix.** A seal that nobody has whole is a gap, whose times follow from its name.

**Cost.** None.

**Tests.** `TestOneDamagedSealStopsOnlyTheExportsOfItsOwnTimes`, `TestAnExportOfADamagedSealsTimesFails`.

**Attacked.** One to three seals and tables were cut short or removed at random, 30 times. Each of 180 exports had every accepted report or failed (`TestWhateverFilesAreLostAnExportHasEveryAcceptedReportOrFails`).
