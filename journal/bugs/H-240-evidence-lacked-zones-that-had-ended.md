# H-240 Evidence lacked the zones and notes that ended within it

**Found by** an independent test of the operator's tools.

**How it showed.** An export had a zone's alert, but not the zone, which had been removed before the span's end. Also, `verify --evidence` failed while the first node answered 503.

**Cause.** Both lists were read only at the end. Only a broken connection led to the next node.

**Fix.** They are read at both ends. `request.json` says so, so that earlier exports are still made again as they were. A 503 leads to the next node.

**Test.** `TestAnExportHasTheZonesAndNotesThatEndedWithinIt`, and `TestEvidenceIsAskedOfTheNextNodeWhileOneIsUnavailable`.

**Cost.** None.
