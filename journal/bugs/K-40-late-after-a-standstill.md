# K-40 After a standstill, reports 21.8 s late were accepted (partly open)

**Found by** run 135 of [the promises](../promise-runs.md).

**Cause.** After a standstill every wall clock leaps, and no monotonic one. The cluster holds a leap for 5 s, in case it is wrong, and judged scans by the old time meanwhile.

**Fix.** We had thought that a wrong leap gives the same input. It does so only at first: after a wrong leap, the sites go on making scans in the old time.
So a scan that is timely by the old time and late by the new gets `retry` until a new scan of the old time has come a second or more into the leap, and while most sites bear the leap out.
A leap that one node's clock disputes holds nothing back. Nor does any hold back a scan of calls.

On three real nodes, a report 21.8 s late was accepted in 14 ms before, and is now `late` after 6 s.

**Tests.** `TestAfterAStandstillNoLateReportIsAccepted`, `TestAScanThatALeapOfEveryClockMakesLateWaitsUntilSitesGoOnWithTheOldTime`.
`TestAnAcknowledgementSaysWhileTheClockIsInDoubt` demanded the bug with its first scan, and now begins two seconds into the leap.

**Cost.** A wrong leap of every clock delays verdicts: by 3.4 s in one real run, with one site that changed its node at each try. Reports that were nearly late then become so.
If the only site sends no new scan until the last has its verdict, that scan ends `late`.

**Left.** Scans that were on a slow link as everything stood still, the sites too, look like those after a wrong leap. They are accepted with `clock_doubt_ms` unless most sites have leapt.

That breaks B10, so a second reader listed it again. Over a link of 2 s, two reports were accepted 22 s late: `TestScansThatASlowLinkBringsAfterAStandstillAreLate` is marked as expected to fail.
