# H-400: A backup passed while it was five minutes behind

**Found by** reading the guides against each other ([K-45](K-45-guides-contradicted-each-other.md)).

**How it showed.** A restore is to lose at most the 15 s before the backup. History can be minutes behind after an outage, and a backup then still succeeded.

**Cause.** Its check borrowed the five minutes that are allowed between two nodes' timers.

**Fix.** A run copies again, for up to 20 s, until it reaches to within 15 s of its start. Otherwise it fails, and keeps what it has copied. A stopped node cannot seal its last stretch, and is allowed one more.

**Test.** `TestABackupThatEndsLongBeforeItsNodeLastRanFails`, which had required a copy that was a minute old to pass.

**Cost.** Backups fail while a cluster catches up after an outage.
