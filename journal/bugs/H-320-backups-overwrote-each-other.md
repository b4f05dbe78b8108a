# H-320: Backups into one place overwrote each other's directory

**Found by** an independent test of the administrator's tools.

**How it showed.** One node was down while a token was revoked and a zone drawn. All three then backed up into one place at once, and each exited 0. After a restore the token worked, and the zone was gone.

**Cause.** Each backup read the place's directory, added its own, and replaced the file. The last to write won. The logbook's files are written alike.

**Fix.** Backups take turns at those files, by a lock on the file `lock` in the place. History is still copied side by side.

**What failed.** A plain blocking lock: a backup that waited for it no longer ended on SIGTERM.

**Test.** `backups-at-once.txtar`. The finder's script failed in rounds 6 and 1 before, and passed 100 rounds after.

**Cost.** The place must support `flock`, or the backup fails and says so.
