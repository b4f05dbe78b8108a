# L-40 A power cut brought back the seal of logs that had been given up

**Found by** reading a trace of the [simulation](../cluster-simulation.md). It broke no promise there.

**How it showed.** A node set damaged logs aside, copied the others', and lost power 10 s later. It then said that its sound store had lost its last writes.
A replica that is known to be old may wait for an administrator, where one that is only doubted does not.

**Cause.** Seals were never synced. The old store's, which counted more writes, was still the one on the disk.

**Fix.** A new store renews both files of the seal, and syncs them. Syncing only the newer failed one run in five: a later write to that file was torn, and the other still had the old seal.

**Cost.** Two syncs when a store is made.

**Test.** `TestAPowerCutDoesNotBringBackTheSealOfLogsThatWereGivenUp`. It failed first.
