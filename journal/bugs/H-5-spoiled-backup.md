# H-5 A node that began anew spoiled the backup

**How it showed.** Every disk was lost, the node began anew, and the next backup succeeded. After a restore, the export answered 200 without most of
what had been backed up.

**Cause.** `backup` added stretches of another history, and `restore` went on from the newest of those.

**Fix.** `backup` refuses a stretch that does not continue the chain that is there (see [H-4](H-4-strays-after-admit.md)), and all that follow from
it. Across a gap that neither side can fill, the cluster's id must match too. A backup that is already mixed restores its first history, and names the
rest.

**Cost.** After an admit that gave up records which the backup has, or a restore from elsewhere, backups fail until they are given a new directory.

**Tests.** `TestABackupIsNotSpoiledByANodeThatBeganAnew`, `TestABackupRefusesAHistoryThatHasForked`.

**Attacked.** A cluster that had begun anew and then divided still gave the backup its division, though every stretch was refused. A division is now copied only if the backup's history reaches it in time as well
(`TestABackupTakesNoDivisionOfAnotherHistory`).
