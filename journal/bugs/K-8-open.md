# K-8 A false broadcast on another dark vessel names it (now an error rate)

**Found by** sweeps of [false broadcasts](../false-broadcasts.md).

**How it shows.** On `patchy-spoofers` 604, revision 0 has an ANEES of 2.13 and 38 gross errors.

**Cause.** A fix that has always lain on that vessel gives the reports of an honest ship.

**Tried.** [A search of the reports](../false-witnesses.md#what-no-report-can-show) found nothing that tells the two apart.

**Test.** Row 5 of [the scoreboard](../scoreboard.md) holds that seed, and the rate.
