# Unproven times

**Problem.** Several faults lost something and said nothing: an old disk image beside an empty disk ([K-4](bugs/K-4-two-bad-disks.md)), a partial restore, an upgrade of stopped nodes, a stale backup.
No fix can bring the records back. So the rule is that what may be missing is named, or the cluster refuses to start.

## An old image that passes for a reboot

| option | outcome |
| --- | --- |
| wait for `admit` whenever a doubted disk and an empty one are a majority | a power cut that costs one disk would stop the sector. That is a minority's loss, so no |
| name it only if the newest records are on doubted disks alone | the first plan. By reading it misses a case: the third replica is cut off just after the image, and restarted. Its log is then the best, it remembers nothing, and the other two have still gone on |
| name every resumption of a doubted majority | also covers two old images, but every power cut would be listed, and nobody would read the list |
| **name it if doubted voters make a majority with one that is known to be old or empty** | chosen |

The replica saves the doubt in the write that lets it vote, and repeats it in its beats. Every node that hears it offers a fact to the directory, so it outlasts disks, trims and restores.
A record in the log itself would be trimmed within a minute, and needed a new form for each kind of log.

The time begins 15 s before the last record that the replica knows to be committed, and ends when a node first hears of it. In the scripted test that is 17 s for the sector, where "all time before" would have doubted 30 days.
A quiet log's time is long: the logbook's began at 0, since it had no record.

An `admit` and a restore lose records in the same way, and had told only the administrator who ran them. They are listed too. That also keeps `verify` from calling evidence of such a time forged ([H-900](bugs/H-900-evidence-from-before-the-history.md)).

**Numbers.** On simulated nodes, 24 seeds each had a kill with emptied disks, an upgrade, a restore and an old image, in random order. Every report and logbook entry that was lost lay in a named time.
A power cut of all, one old image, one empty disk, and a kill of all with one disk emptied name nothing. A power cut that costs one disk, and an `admit` on sound disks, name a time though nothing is lost.

**What failed.** The list was first filtered by the configured retention, which is 0 by default, so every time vanished at once. It now goes by what has expired.

**Left.** If every bad disk is an image that passes for a reboot, nothing is known to be bad, and nothing is said.

## The others

| fault | rule | cost |
| --- | --- | --- |
| a partial restore ([H-770](bugs/H-770-a-logbook-restored-on-no-holder.md)) | refuse to found | the code that served empty nodes among restored ones is deleted |
| an upgrade of stopped nodes ([W-825](bugs/W-825-an-upgrade-at-once-loses-a-letter.md)) | excuse no letters | `unheard` for 451 s, and `missed_ms` for good |
| the backup of a node that hung and was killed | fail a copy that is over 30 s old | a stopped cluster needs `--stopped`, since its files look the same |
| a late entry in a trimmed logbook | `kept_from_ms` is the first kept record's stamp | none. We found that only earlier releases trim it, though the guide said that all do |
| a quarantined site bore out a leap of the clocks | it has no say | with only such sites, a true leap needs `confirm-time` |
