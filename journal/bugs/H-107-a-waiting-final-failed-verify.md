# H-107 A final that waited past a backup's end failed `verify`

**Found by** an independent test of history.

**How it showed.** A sound backup failed with "the end of the log". After its restore that final answered 503.

**Cause.** The record that settled the final was in the next stretch, which the backup lacked. After a restore, another cluster's records stood in its place.

**Fix.** Where its cluster's records end, a replay makes the waiting cuts with the mail that they have. Seals name their cluster already, so it holds for earlier backups too. If one then has another digest, `verify` counts it apart, and the node serves its stored tracks.

**Test.** `TestAFinalThatWaitsForMailAsABackupEndsFailsNoVerifyAndIsStillServed`.

**Cost.** A final that did take later mail has no sources: that mail is in no backup.
