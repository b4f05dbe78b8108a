# W-488 A status that asks for help raises nothing through a quarantined site

**Found by** the author of the fix of K-22.

**How it showed.** A report with the status "aground" raised an alert through a sound site, and none through a quarantined one.

**Cause.** Its reports are `invalid`, and the watch reads only accepted reports. An agent also sends beacons and status 14 as `calls`, but has no kind of call for "aground".

**Still open.** No change was tried, for lack of time to test one. The watch needs a route for reports that are refused only for the quarantine, within the site's limits, and with no part in the pictures.

**Test.** `TestAShipThatOnlyAQuarantinedSiteHearsAgroundIsRaised`, which is marked as expected to fail.
