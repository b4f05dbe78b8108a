# L-6 One disk from an earlier cluster hid acknowledged reports on every node

**How it showed.** After a trial every disk was emptied. One node later came back with its image from the trial, and every export lacked what had been acknowledged since.

**Cause.** Rosters are computed from the nodes' names, so both clusters had the same, and the old disk passed for one of the new cluster.

**Fix.** The directory gets a random id when it is begun. A node hears no beat, frame or clock from a node of another id, and drops nothing for it. An empty disk or a gateway takes the cluster that most voters speak for.
Requests for history carry the id too. It is kept as a listing of the directory itself, since an older program would drop a new field.

**Cost.** An empty disk that hears only a minority waits 1.5 s before it takes their cluster. A cluster that bd2a8d3 founded has no id, which tells it from every later one but not from an earlier one.

**Test.** `TestADiskFromBeforeTheClusterBeganAnewReplacesNothing` and `TestADiskOfAnEarlierClusterTakesNoPart`.

**Attacked.** `make operations` starts a node on a disk of the cluster before, also once the first nodes have been replaced, and asks all for exports meanwhile. None was short.
