# H-10 Evidence lacked the reports of a neighbouring sector's sites

**How it showed.** A western radar saw a vessel 14 km within the eastern sector. Evidence of that place had only the eastern site's report.

**Cause.** Evidence read the regions near its box, but a report is listed in its site's sector, however far away it lies. Likewise a region at a
border can show a track a little beyond its edge.

**Fix.** Evidence also reads, in every other sector, the regions that are nearest to the box, and takes the pictures of a region across a border
within 500 m.

**Cost.** An export of evidence reads at least one region of every sector, and fails if a sector does not answer.

**Tests.** `TestEvidenceHasTheReportsOfItsAreaFromEverySector`, `TestEveryRegionThatListsAReportOfTheAreaIsReadAndFewOthers`.

**Attacked.** Evidence from near a seam was verified again after the sector had divided along it, and was called false: see [H-29](H-29-evidence-after-a-division.md).
