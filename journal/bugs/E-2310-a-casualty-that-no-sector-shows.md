# A manual distress ended if its host sank where the neighbour had never had it

**Found by** a simulated trial of the fix of A-1001 under faults, and shown on six real nodes. That fix left it.

**How it showed.** The link between two sectors failed. A boat with a merged manual distress crossed their border, and sank. With the link back, no track was in distress and no alert was open, though nobody had deleted the manual track.

**Cause.** The first sector had last drawn the host in the second's waters, and so left the manual track to that. The second had never had the host, and went by the place of the merge, in the first's.

**Fix.** A host's last place leaves a sector's waters only in a final that has a neighbour's word that it has the track (`sector/casualties.go`). Otherwise the manual track is shown at the border, with an ellipse that grows from then.

**Test.** `TestAManualDistressStandsIfItsHostSinksWhereTheNeighbourNeverHadIt`.

**Cost.** A host that crosses unheard and sails on out of the first sector's sight leaves its manual track shown at the border as well, until that is deleted.
While the first sector still follows the host in the waters of one that is down, neither shows it, so the alert can end and be raised again.
