# L-100 A foreign directory was logged into the cluster

**Found by** an independent test of the log.

**How it showed.** A machine with a trial cluster's `directory.json.gz`, or restored from that cluster's backup, was added. The trial's administrator's token then worked on every node.

**Cause.** Only gateways compared cluster ids. A restored copy was exempt even after that, since a restored cluster gets a new id.

**Fix.** Every node but a founder sets the copy aside, keeps its revocations, and restarts once. A restored node is a founder only if it has heard from every node that there is no cluster. It notes that in the file `founder` before it offers to found one: the process's own memory would not do, since nodes that are killed as they found would all set the backup aside.

**Test.** `TestAnotherClustersCopyOfTheDirectoryLetsNobodyIn`, and `TestTwoRestoresKeepTheLogbookAndTheTokensThoughKilledAsTheyFound`.

**Cost.** None.
