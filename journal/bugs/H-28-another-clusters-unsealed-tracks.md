# H-28 Another cluster's unsealed tracks and rolls were believed

**How it showed.** By reading, and then in a test. A folder of history from another cluster of the same coast had its stretches set aside, but not its `pages`, `unsealed.tracks`, `bookmark` or `rolls`.
At an upgrade just then, the other cluster's tracks would have been sealed as shown, and its rolls could hide a vessel from a trail.

**Cause.** Those files are on no chain, and named no cluster.

**Fix.** Each sector's folder has a file `cluster`. A node that finds another id there deletes those files first (`shelf/claim.go`).

**Cost.** One small file. A cluster that is founded anew on its old history makes its rolls again.

**Still open.** A folder that an earlier program left, or a single file that is copied into one by hand, is still taken for the node's own (`TestAFileOfAnotherClustersUnsealedTracksIsNotBelieved`, marked).
The earlier program's files name no cluster, and to refuse them would lose every cluster's own last seconds at its upgrade. Today's files could each name theirs, in a new format. That has not been tried.

**Test.** `TestTheUnsealedTracksOfAnotherClusterAreNotBelieved`.

**Attacked.** A cluster without an id, as bd2a8d3 founds them, neither marked its folders nor heeded another's mark. It now does both. And if the new mark could not be written, as on a full disk, the old one stayed and later had the cluster's own files deleted.
It now goes with the files that it speaks for. A folder with no mark loses nothing. The tests are in `shelf/claim_test.go`.
