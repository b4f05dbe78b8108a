# H-17 An export could answer 200 and be short

**How it showed.** When its replica started again, an export succeeded with 120 of 160 reports. A node with a gap, whose peers did not answer, left
out late reports.

**Cause.** A recovery moved the export's end back, and the early end passed for success. A gap was passed without knowing whether anybody had it.

**Fix.** An export, of mail too, must reach the highest record that its replica has ever applied, or it fails. It passes a gap only once every peer
has been heard to lack it.

**Cost.** While a stretch is lost on the nodes that answer, and another node is silent, every export of that sector answers 503.

**Tests.** `TestAnExportDoesNotEndEarlyWhenItsReplicaStartsAgain`, `TestAnExportDoesNotLeaveOutALateReportInSilence`.

**Attacked.** Every node was asked for exports each second through all of `make operations`. One was short, in the moment of a division: see [H-26](H-26-export-at-a-division.md).
