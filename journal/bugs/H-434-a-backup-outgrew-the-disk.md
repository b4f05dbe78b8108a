# H-434: A backup that had outgrown the node's disk could not be restored

**Found by** an independent test of the administrator's tools.

**How it showed.** A backup had run for twice the retention. `restore` filled the emptied disk, and failed before it came to the newest history.

**Cause.** A backup never deletes, and a restore copied all of it, oldest first.

**Fix.** A restore adds up the seals' sizes from the newest back, and takes what fits in nine tenths of the room. It says from when that is, and fails as for any other gap, so the node can be started. The rest stays in the backup.

**Not chosen.** To stop at the retention: `restore` does not read a node's settings.

**Test.** `TestTheNewestOfABackupThatHasOutgrownTheDiskIsRestored`. In the finder's script, the real program now restores the newest six minutes. The script still exits 1, since it passes on `restore`'s status for a copy that is not whole.

**Cost.** Each seal is read once more.
