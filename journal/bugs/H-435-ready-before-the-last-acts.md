# H-435 A restored node was ready before it had the backup's last acts (partly open)

**Found by** an independent test of the operator's tools.

**How it showed.** For about a second after `/readyz` said ok, `/v1/zones` lacked the zones that were drawn just before the backup, and the logbook was empty.

**Cause.** Those acts are only in the restored directory. Readiness did not wait for the sectors to copy them, nor for the logbook to be logged again.

**Fix.** In its first minute, a node is not ready until its sectors have copied every entry from before it started, and 2 s of their logs have passed.

**Test.** `TestARestoredNodeIsReadyOnlyWithTheLastZones`. The first case no longer shows on real nodes.

**Cost.** Such a node is ready 2 to 3 s later.

**Still open.** Before it is ready, it gives the old answers and not 503. The logbook still comes later: `TestARestoredNodeIsReadyOnlyWithItsLogbook` is marked.
Only a founder that holds that log knows when it is restored, so the other nodes would need a new message to wait for.
