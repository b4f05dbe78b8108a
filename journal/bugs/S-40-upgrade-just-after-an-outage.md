# S-40 A kill and an upgrade just after an outage renamed nearly every vessel (open in part)

**Found by** the tester of the operator's tools.

**How it showed.** All nodes were down for 25 s. About 10 s after their return they were killed and upgraded, and 22 of 24 vessels got new ids without `was`.

**Cause.** The handover on disk was that of a final within the outage, and left out the vessels that had gone and were awaited.

**Fix.** It has those too, with their last fixes and their labels.

**Cost.** A larger handover, for half an hour after an outage. Labels too long for a key are left out, so a vessel that has only those is known by its MMSI alone.

**Test.** `TestIDsOutlastAnUpgradeJustAfterAnOutage`. It failed first.

**Attacked.** With this program on both sides, none of 24 ids changed on a live cluster. An earlier program writes its own handover, so the upgrade from that still loses them: stop its nodes, and do not kill them.

**Closed.** A fleet lists the missing vessels too ([one snapshot](../one-snapshot.md)). From an earlier release, `migrate` says how many ids it could not carry.
