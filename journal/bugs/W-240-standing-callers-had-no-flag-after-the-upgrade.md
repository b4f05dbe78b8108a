# W-240 A standing caller had no `distress` flag after the upgrade

**Found by** an independent test of the operator's tools.

**How it showed.** After the upgrade from 18c5b366, a vessel whose call still stood had its alert, but its track had no flag.

**Cause.** That release kept no list of callers beside the watch.

**Fix.** New rules fill the list from the watch's open calls.

**Test.** `TestAVesselWhoseCallStandsFromAnEarlierReleaseIsFlagged`.

**Cost.** None.

**Left.** A call that only another sector heard before the upgrade has its alert, but flags no track until it is repeated. Eight such calls showed that in a roll of two sectors, and none that the own sector heard. The likely cause is that 18c5b366 kept nothing of it in the sector of the vessel. No fix has been tried.
