# A later restore did not find history that the store had

**Found by** a scripted trial of the real program: three restores with `--config`, each onto a disk too small for the backup.

**How it showed.** The third failed with "no room", and left out 16 of 29 stretches. The store had 14 of them.

**Cause.** It looked in the folders of the backup's cluster and of the stretch's writer (R-1001). The first had yet to copy the objects, and the second had been deleted, as is allowed. They were in the folder of the cluster in between.

**Fix.** It looks next in the folder that the seal names, and last in every other cluster's. A stored seal is named by its records, so no other history can pass for it.

**Test.** `TestARestoreFindsAStretchInTheFolderOfAClusterInBetween`.

**Cost.** One listing for each restore, and a request for each folder where a stretch is in none.
