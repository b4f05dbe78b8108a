# W-240 A standing caller had no `distress` flag after the upgrade

**Found by** an independent test of the operator's tools.

**How it showed.** After the upgrade from 18c5b366, a vessel whose call still stood had its alert, but its track had no flag.

**Cause.** That release kept no list of callers beside the watch.

**Fix.** New rules fill the list from the watch's open calls.

**Test.** `TestAVesselWhoseCallStandsFromAnEarlierReleaseIsFlagged`.

**Cost.** None.

**In another sector.** A call that only another sector had heard flagged no track, since 18c5b366 told only some sectors. Adopted calls are now [repeated in notices](W-262.md): `TestACallThatOnlyAnotherSectorKeptFromAnEarlierReleaseFlagsItsVessel`.
