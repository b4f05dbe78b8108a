# H-36 A rolling upgrade lost the pictures that the last old replica had shown alone

**How it showed.** While the second node restarts, only the third runs the old rules. If that was then stopped promptly, as the guide says, or killed, some seconds that consoles had got were 404 on every node for good.

**Found by** the tester of the operator's tools.

**Cause.** The writer sealed a stretch of the old rules with the pictures of whichever peers answered.

**Fix.** Every second has a final, so the writer can tell that it lacks pictures. It then waits for every replica that has not given what it has, and `status` names those (`archive/gather.go`). Readers get 503 meanwhile.

**Cost.** If a replica stays down through an upgrade and a picture is lacking, history and the trimming of the log stop for ten minutes, even if that replica never had it. Trails across the upgrade and exports of the reports since get 503 for as long, and a restart meanwhile takes longer.

**Tests.** Those in `archive/gather_test.go`. The finder's three runs were repeated on real nodes, and none lost a picture that had been served.
In the one with a kill, a final that the old replica had yet to compute was never made, as in [S-21](S-21-no-finals-before-a-full-stop.md).

**Then still open.** After ten minutes the stretch is sealed without them, since the log cannot grow for ever behind a node that is dead, and a seal never changes (`TestTracksThatOnlyTheLastOldReplicaShowedOutlastALongAbsence`, marked).

**Going back** to bd2a8d3 lost about ten seconds of pictures, since it could not read `unsealed.tracks` ([H-15](H-15-unsealed-tracks.md)). The checksum and the cluster's mark are now in a field of the Parquet footer that it passes over
(`columnar/annex.go`, `TestEarlierProgramsCanReadTheUnsealedTracksIfTheClusterGoesBack`). On real nodes no served picture was then lost in going back to 46b7790, to bd2a8d3 all at once, or to it a node at a time in a cluster that it had founded.
Any other cluster has an id, and does not answer that program, whose questions name none. So it must go back all at once. Neither earlier program waits for an absent replica.

**Closed.** Any node can make those pictures again, with its kept program ([one snapshot](../one-snapshot.md)). `TestTracksThatOnlyTheLastOldReplicaShowedOutlastItsLoss`. Going back to the earlier releases is no longer possible.
