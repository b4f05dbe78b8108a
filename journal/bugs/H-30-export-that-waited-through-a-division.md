# H-30 An export that waited through a division listed reports of the other half

**How it showed.** By reading, and then in a test. An export may wait 20 s for its turn. If its region went to a new half meanwhile, it also listed what the old half had since logged in that region's waters.
The old half's own regions list those too, so all the regions together gave them twice.

**Cause.** It took the borders before the wait, and its last record after it.

**Fix.** It notices a division while it reads, and ends there. All that was acknowledged before the request comes before that.

**Cost.** None.

**Test.** `TestAnExportThatWaitsForItsTurnThroughADivisionListsNoReportOfTheOtherHalf`.

**Attacked.** By reading: the borders are taken after the barrier, so a replica that lags cannot end the export at a division that came before the request. The test fails without the fix.
