# W-260 A MAYDAY was shown only on a namesake 75 km away

**Found by** a tester of the fixes to calls. It came with 87e00da1, and was never released.

**How it showed.** A ship called by DSC without a position, and a ship in the next sector used its MMSI. In 3 of 8 such calls, the only listed alert lay at the bystander.

**Cause.** Calls go to every sector, and each gave this one to its own track. The list folded the two alerts, since one message had raised both, and the lower id won.

**Fix.** Alerts that were raised on tracks in different places are not folded, so acknowledging one leaves the other.
We did not bound the distance from the site: a radio is heard far beyond a site's range, and a nearer namesake would still hide the caller.

**Cost, and what is left.** The bystander has an alert too. To drop it, an alert would have to say whether the site that heard the call holds its track, which was not tried.
`TestACallersFarNamesakeGetsNoAlert` is expected to fail.

**Test.** `TestANamesakeInAnotherSectorHidesNoCaller`.
