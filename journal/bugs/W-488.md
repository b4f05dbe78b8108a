# W-488 A status that asks for help raised nothing through a quarantined site

**Found by** the author of the fix of K-22.

**How it showed.** A report with the status "aground" raised an alert through a sound site, and none through a quarantined one.

**Cause.** Its reports are `invalid`, and the watch read only accepted reports.

**Fix.** The watch is also given the calling reports that are refused only for a quarantine, up to the site's limit of reports (`takeQuarantinedCalls`). They stay `invalid`, have no part in the pictures, and share the site's 16 callers. Three rules had to follow:

- Beyond those 16, a status is raised and folded once in ten minutes, and not with every scan.
- It does not take the place of another status that a sound site has heard.
- A caller that only a quarantined site has heard does not make a radar's report of that MMSI pass for misplaced.

**Cost.** A quarantine no longer silences a site's false statuses. Removing the site does.

**Tests.** `TestAShipThatOnlyAQuarantinedSiteHearsAgroundIsRaised`, `TestAQuarantinedSitesStatusesAreRaisedOnceHoweverManyThereAre`, `TestAQuarantinedSitesStatusTakesThePlaceOfNoneThatASoundOneHeard`.
