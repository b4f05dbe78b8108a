# H-9 With gateway nodes, a divided coast might not start after a restore

**How it showed.** After a restore, the new half's history reached further than its log. A gateway could also remember a division that the
backup lacked.

**Cause.** Any node could make that log, beginning where its own history ended, and a gateway has none.

**Fix.** The log begins where the longest history of any node ends (see [L-18](L-18-new-half-without-a-log.md)). A gateway keeps no list of divisions, and learns them from the replicas at
each start.

**Cost.** A gateway that has just started may answer `retry` for a second, as one with an empty disk did before.

**Test.** `TestADividedCoastIsRestoredInAClusterWithGatewayNodes`.

**Attacked.** The restore with gateways passed again after any node was allowed to make the log, as did a restore of divided backups of bd2a8d3 and f295aa3.
