# W-14 One site's flood hid another's distress call

**How it showed.** While one receiver reported 20,000 false beacons, a real one raised nothing. With 8,200, a real emergency that nobody had acknowledged left the list.

**Cause.** All the sites shared the bound on open conditions, and that on ended alerts.

**Fix.** An alert that rests on one site's word is charged to that site, its `witness`. When the bound is reached, each site may still open 256 of each kind,
and what several sites see has a bound of its own. The book likewise keeps each site's last 256 ended alerts that nobody has acknowledged.

**Cost.** Alerts have the new field `witness`. A site that floods can still hide calls that it alone hears.

**Tests.** `TestOneSiteCannotKeepAnotherSitesDistressFromBeingRaised` and `TestOneSiteCannotPushAnUnacknowledgedDistressOffTheList`.

**Attacked.** With a flood of zones in place of one of reports: two zones that held every vessel filled the 20,000 entries, and a vessel in a third raised nothing.
Each zone now has a reserve of 64 (`TestZonesThatHoldEveryVesselNeitherStopTheWatchNorHideAnEntry`).
A close pass between two sites' lone tracks was charged to both. So 1,000 false tracks among another site's vessels spent that site's budget, and hid its collisions anywhere.
What lies between two sites now has an account of its own (`TestOneSiteCannotSpendAnothersBudget`).
