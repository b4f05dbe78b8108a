# H-28 Another cluster's unsealed tracks and rolls were believed

**How it showed.** By reading, and then in a test. A folder of history from another cluster of the same coast had its stretches set aside, but not its `pages`, `unsealed.tracks`, `bookmark` or `rolls`.
At an upgrade just then, the other cluster's tracks would have been sealed as shown, and its rolls could hide a vessel from a trail.

**Cause.** Those files are on no chain, and named no cluster.

**Fix.** Each sector's folder has a file `cluster`. A node that finds another id there deletes those files first (`shelf/claim.go`).

**Cost.** One small file. A cluster that is founded anew on its old history makes its rolls again.

**A single file** that was copied in by hand was still believed. Now `unsealed.tracks`, each page, the bookmark's tracks and each roll have their cluster's mark (`shown/mark.go`), and one with another's is passed over, also if a peer offers it.
That changes four formats. Each mark is put where 46b7790 passes over it, and real nodes have gone back to that program without losing a picture (`TestAFileOfAnotherClustersUnsealedTracksIsNotBelieved`, `TestARollOfAnotherClusterIsNotBelieved`, `TestAnEarlierProgramsFilesAreBelievedWithoutAMark`).

**Then still open.** An earlier program's files name no cluster, and all the clusters that bd2a8d3 founded have the same empty id. Nothing in such a file tells it from the node's own,
and to refuse them all would lose every cluster's last seconds at its upgrade (`TestAFileThatAnEarlierProgramMadeInAnotherClusterIsNotBelieved`, marked).

**Test.** `TestTheUnsealedTracksOfAnotherClusterAreNotBelieved`.

**Attacked.** A cluster without an id, as bd2a8d3 founds them, neither marked its folders nor heeded another's mark. It now does both. And if the new mark could not be written, as on a full disk, the old one stayed and later had the cluster's own files deleted.
It now goes with the files that it speaks for. A folder with no mark loses nothing. The tests are in `shelf/claim_test.go`.

**Second reader.** The test that lost its mark had also lost its case, a file from a cluster that has an id. That is back, and passes (`TestUnsealedTracksThatNameAClusterAreBelievedOnlyThere`).

**Closed.** No tracks are kept off the chain any more, and a roll without this cluster's mark is built again. `migrate` takes an unmarked file only if most of its ids are in the sector's own state. `TestAnotherClustersTracksAreNotBelieved`, `TestARollOfAnotherClusterIsNotBelieved`.

**Since then** the [catalogue](../catalogue.md) has taken the place of that mechanism.
