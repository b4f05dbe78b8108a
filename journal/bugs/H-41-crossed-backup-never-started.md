# H-41 A cluster that was restored from a crossed backup never started

**Found by** the tester of the untried parts.

**How it showed.** After `cross` and `restore` by the guide, every node answered `/readyz` with "it has yet to hear where the coast's borders are", for good. bd2a8d3 started from the same backup.

**Cause.** The fix of S-1. A node with no shape looks for the layout in its history, and uses its coast file only if the log is new, which it took to mean that it begins at 1. Crossed stretches name no layout, and the log begins after them.
Behind that lay a second refusal: a replica does not begin anew from a checkpoint that it cannot read, and a crossed stretch has an empty one.

**Fix.** A log is new if it begins just after what crossed (`node/traces.go`), so backups that earlier versions crossed start too. For those, a coast file with another number of sectors is refused, in `/readyz`. `cross` now writes the shape, so that the file which it was given decides the borders.
An empty checkpoint has nothing to salvage, which is no error (`archive/watch.go`).

**Cost.** None. A backup that an earlier version crossed does not say where its borders were: give the nodes the file that `cross` had.

**Test.** `TestAClusterStartsFromACrossedBackup`, with and without the shape.
