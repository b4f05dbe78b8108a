# H-29 After a division, genuine evidence was called false

**How it showed.** Evidence of an area that ends 200 m short of a seam passed `verify`. Once the sector had divided along that seam, it got "it is not what the cluster has".

**Cause.** Since [H-10](H-10-evidence-of-neighbours.md), the regions that an export reads depend on the borders between sectors. `verify` made it again with today's.

**Fix.** An export goes by the borders of its own time: it takes back the later divisions that `GET /v1/regions` lists. Only the search for reports that were logged after that time uses today's.

**Cost.** None.

**Tests.** `TestGenuineEvidenceIsNotCalledFalseAfterADivision` and `TestAnExportReadsTheSameRegionsAfterALaterDivision`.

**Attacked.** By reading: two divisions in a line, one between an export's stated time and its making, and an export of a time before one. Nothing was found, and the test of the regions fails without the fix.
