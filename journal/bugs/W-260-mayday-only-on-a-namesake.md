# W-260 A MAYDAY was shown only on a namesake 75 km away

**Found by** a tester of the fixes to calls. It came with 87e00da1, and was never released.

**How it showed.** A ship called by DSC without a position, and a ship in the next sector used its MMSI. In 3 of 8 such calls, the only listed alert lay at the bystander.

**Cause.** Calls go to every sector, and each gave this one to its own track. The list folded the two alerts, since one message had raised both, and the lower id won.

**Fix.** Alerts that were raised on tracks in different places are not folded, so acknowledging one leaves the other.
We did not bound the distance from the site: a radio is heard far beyond a site's range, and a nearer namesake would still hide the caller.

**The bystander's alert.** An alert is `distant` if its track is beyond 55 km from every site that heard the call. A list folds it into a namesake's that is not, and says there where it lies.
No acknowledgement covers it, so it is listed anew if a repeat gives its position, or is heard near it.

**What failed.** We first raised a new alert when one ceased to be distant. The random test showed that this sounded twice for any far ship that a second site heard.
It also found that a repeat with the same `heard_ms` left no trace of its site, and that a caller's own earlier alert passed for a namesake's.

**Cost.** Two namesakes that are both near, or both far, each have an alert, since nothing says which called.

**Tests.** `TestANamesakeInAnotherSectorHidesNoCaller`, `TestACallersFarNamesakeGetsNoAlert`, `TestAFarNamesakeGetsAnAlertOnceItMayBeTheCaller`.
