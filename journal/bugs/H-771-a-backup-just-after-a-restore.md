# H-771 A backup just after a restore passes without the restored logbook

**Found by** an independent test of H-601's fix. b695ca21 has it too.

**How it shows.** A backup into a new folder, 2 to 4 s after a restored cluster starts, passes `verify`, and has none of the logbook's restored entries. If a node that was left empty leads the logbook, that lasts 30 s. The next run mends it.

**Cause.** A holder notes that its copy is whole once it has copied the new log, before that has the backup's entries. A backup does not read `logbook-restored`.

**Fix.** A restored holder first puts the backup's files in its own copy. They stay until it has copied their entries from the new log.

**Cost.** A backup that is taken meanwhile has those entries twice. A restore logs each once.

**Left.** A holder that was left empty has no such files. That is part of [H-770](H-770-a-logbook-restored-on-no-holder.md).

**Test.** `TestARestoredNodesCopyOfTheLogbookPassesOnlyOnceItIsWhole` fails without the fix. On three real nodes, 3 backups in two restores lacked the entries with b695ca21, and none does now.
