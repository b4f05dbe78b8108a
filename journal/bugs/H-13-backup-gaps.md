# H-13 One flipped bit stopped a restore, and a backup did not know what it lacked

**How it showed.** With one old stretch damaged, `restore` left a directory that could not start. A backup of a node that was still refilling
succeeded with 1 of 13 stretches.

**Cause.** `restore` returned before it noted where the logs begin. `backup` never followed the chain, looked only at the sizes of what it already
had, and did not mind how old its newest stretch was.

**Fix.** `restore` restores the rest, names what is missing, and fails. `backup` fails on a gap, but not for what had expired, which each node notes
in its `beginning` file. It prints how far it reaches, and fails if that is over five minutes before the node last wrote to its logs. Each run also
reads 512 MB of each sector's backup through, in turn, and mends damage from the node.

**Cost.** A backup reads up to 512 MB more for each sector, and has two more small files in each sector's folder.

**Tests.** Those in `archive/backup_test.go`, and `TestABackupThatEndsLongBeforeItsNodeLastRanFails`.

**Attacked.** A cluster was backed up from four nodes into one place after a move, with and without a division, and restored under traffic. Every node then exported every report.
