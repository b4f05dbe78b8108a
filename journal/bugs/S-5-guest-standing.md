# S-5 A quarantined site's tracks stayed in the neighbour's picture

**How it showed.** 15 s after a quarantine, the neighbour's final still showed the site's vessel.

**Cause.** A standing was changed in the home's log alone.

**Fix.** Mail has each barred or released site's standings, with their seconds of effect and the place in the home's log at which they held.
It is sent at each change, and every 5 s for good. A sector takes the newest word for all the seconds that are still open. A letter that was
accepted after the last word of a quarantine also releases the site, for a home that has gone back to a backup or an old version. The halves
of a division no longer need to release each other's sites.

**Cost.** A new field in mail and in the list of sites. One small record every 5 s from each sector that has ever barred a site, to each
other.

**Test.** `TestAQuarantinedSitesTracksLeaveTheNeighboursPictureToo`, `TestAGuestGoesByTheNewestWordOfItsStandingHoweverLateThatComes`,
`TestAQuarantineAndAReleaseHoldInEverySectorFromTheirSeconds`.

**Attacked.** Six sites were added to four sectors, and each was barred for some seconds while it reported ships in all of them. No final had a barred site (`TestSitesThatAreAddedInAnyOrderAndBarredGiveTheSameFinalsInEverySector`).
