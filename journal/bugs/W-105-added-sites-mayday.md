# W-105 A box hides an added site's MAYDAY

**Found by** an independent test of the alerts.

**How it showed.** `?bbox=` for the waters off an added mast lacked its call without a position.

**Cause.** The desk knew only the coast file's sites.

**Fix.** It takes the sites from the sector, for calls, blind water and outages. A moved site counts from both places.

**Test.** `TestAnAddedSitesCallWithoutAPositionIsListedInItsWaters`.
