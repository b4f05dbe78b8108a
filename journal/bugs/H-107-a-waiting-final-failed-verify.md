# H-107 A final that waited past a backup's end failed `verify`

**Found by** an independent test of history.

**How it showed.** A sound backup failed with "the end of the log". After its restore that final answered 503.

**Cause.** The record that settled the final was in the next stretch, which the backup lacked. After a restore, another cluster's records stood in its place.

**Fix.** A replay gives up the cuts that still wait where their cluster's records end. Seals name their cluster already, so it holds for earlier backups too. `verify` counts those apart, and the node serves their stored tracks.

**Test.** `TestAFinalThatWaitsForMailAsABackupEndsFailsNoVerifyAndIsStillServed`.

**Cost.** That final has no sources, and so another digest. The mail that it took is in no backup, so it cannot be made whole.
