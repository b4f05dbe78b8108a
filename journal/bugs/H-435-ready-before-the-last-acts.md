# H-435 A restored node was ready before it had the backup's last acts

**Found by** an independent test of the operator's tools.

**How it showed.** For about a second after `/readyz` said ok, `/v1/zones` lacked the zones that were drawn just before the backup, and the logbook was empty.

**Cause.** Those acts are only in the restored directory. Readiness did not wait for the sectors to copy them, nor for the logbook to be logged again.

**Fix.** In its first minute, a node is not ready until its sectors have copied every entry from before it started, and 2 s of their logs have passed.

**Test.** `TestARestoredNodeIsReadyOnlyWithTheLastZones`. The first case no longer shows on real nodes.

**Cost.** Such a node is ready 2 to 3 s later.

## The logbook, and answers before readiness

A node that was not yet ready still gave the old answers, and the logbook still came later. On five real nodes, 15 first answers of 25 lacked the last acts.

**Fix.** The logbook's leader also answers from the backup's copy, for as long as it has that, so nothing need wait for it.
A restored replica gives no zones, notes, acts or identities until it has copied the backup's entries, and a restored node no list of sites until every sector has. They answer 503, or name the missing sector. Alerts and pictures are not held back.

**Tests.** `TestARestoredNodeIsReadyOnlyWithItsLogbook` and `TestARestoredNodeNeverAnswersWithoutTheLastActs`. On the real nodes all 25 are now whole.

**Cost.** Those answers come about 2 s later. If a sector does not start, `/v1/sites` and `/v1/coast` get 503 for a restored node's first minute.
If the logbook's leader loses its disk as the cluster forms, and leads again, the entries come from another founder 30 s later.
