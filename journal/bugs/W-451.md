# W-451 A quarantine did not limit a site's safety texts

**Found by** an independent test of the latest fixes.

**How it showed.** 600 were listed, unmarked, and its one true call was folded. The fixes of K-18 and K-22 caused this together.

**Cause.** Safety texts took their room like any alert.

**Fix.** They are marked, and may take half of the site's 16 places. Beyond that a warning says that alerts are missing.

**Test.** `TestAQuarantinedSitesSafetyTextsLeaveRoomForItsCalls`.

**Cost.** Its further texts are only in the stored scans.
