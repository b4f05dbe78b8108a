# L-26 The first three nodes of a grown cluster, on empty disks, founded a second one

**Found by** the tester of the operator's tools.

**How it showed.** A cluster had grown from three nodes to six, and every log had moved to the new ones. The first three were emptied and started together. They founded a cluster of their own, in 3 runs of 3.
All six replicas stood down. In one run nine acknowledged scans were in no export, and a revoked token was honoured.

**Cause.** Their `node.yaml` listed only themselves, and all said that they were empty before the others had dialled them again. [L-12](L-12-grown-cluster.md) had mended this only for one voter.

**Fix.** A node notes the voters that its configuration lacks, in `joined-NAME.json` beside `node.yaml`. On an empty disk it founds nothing until those have been heard too, or `admit` is run.
In case that file is lost as well, or cannot be written, an empty cluster waits 2.5 s to be dialled.

**Cost.** A new cluster of several nodes starts 2.5 s later.

**Still open:** if the first nodes lose that file too, get an old `node.yaml`, and cannot be reached by any other node for their first 2.5 s, they found a second cluster, whose reports are lost. They then have just what a new cluster has, so no fix exists on the node.
`TestTheFirstThreeNodesOfAGrownClusterFoundNoOtherThoughTheirFoldersAreLostToo` is expected to fail.

**Test.** `TestTheFirstThreeNodesOfAGrownClusterFoundNoOtherOnEmptyDisks`, which needs `-long` and failed first.

**Attacked.** A restore without a node that had joined now waits for it, until that file is deleted or `admit` is run. The guide's steps say so.

**Closed.** "No fix exists" assumed that empty nodes must found a cluster by themselves. They now need a permit, a file in the data directory that `coastpic found`, `restore`
or a first `up` writes, and that a node removes once it knows its cluster. `init` writes none, since a copy of its folder is what a rebuilt node gets.
`joined-NAME.json` and the wait of 2.5 s are deleted. The two tests differed only in whether that file was lost, so they are now one, which passes.
