# Older history in an S3 store

**Outcome.** A stretch is uploaded after three minutes. After `local_days`, each replica reads it back and keeps only its seal, of a few kB. With the default two days, a node of the full coast holds 1.1 TB in place of 14.

## The problem

A month was on every replica's disk, so a second new disk or a `drain` waited days, and the retention was bounded by the smallest disk.

## What stays on the disk

Only the last option was built.

| option | why not |
| --- | --- |
| The store is one more peer, and a reader copies a stretch back. The earlier seam assumed this | A month's trail touches 4,300 stretches, which is 350 GB. An export reads two seals of each hour, so even one of the last minute would make 1,440 requests, and fail while the store is down |
| The catalogue says what is in the store | A new record of the log, and one replica's word would delete the others' copies |
| **The seal stays, and says in which folder its contents are** | Chosen. The repair, the survey, `/readyz` and a move go by seals as before, and a new disk copies under 1 GB of them |

Reports, tracks and checkpoints are objects named by their SHA-256. The seal is uploaded last. Replicas' files can differ, and two may upload at once: then either seal wins, and each names objects that exist.
We had first meant to upload the seal with its checkpoint inside. But another replica's could then replace it after it had been read back.

The store is asked for a seal only if no node has it and it is over three minutes old. As one more source of everything, a store that was down would have turned "nobody has it" into "unknown", on which a recovery waits.

## Two clusters with one URL

Hashes do not keep clusters apart. A trial restored from production's backup has the same stretches, perhaps with a shorter retention. So each cluster writes and deletes only under its own id, which a restore draws anew.
A restored seal names the old folder. The new cluster reads from there, copies to its own, and never deletes the old. Clusters that were founded without an id go by their authority's key.
A copy of every disk has the same id, and cannot be told from the original.

## What is checked, and what that costs

Each replica reads every byte back before it deletes, so the full coast downloads 1.4 TB a day, which a public cloud charges for. One could vouch for all, but then one node's fault would cost three copies.
The scrub asks only for each object's last byte. A missing or short object is mended from a peer that still has the files, or is reported. A changed byte is found only by a reader, who gets 503.

## Backups

`backup` and `restore` reach a bucket through package `disk`, as the simulation does its own disks, so there is one backup and not two. Both take a file that cannot be read for a damaged one,
and a restore would have ended with "the rest is restored" after a dropped connection. So the first failed request ends the run. A test fails each request in turn.

A backup that begins late has only the seals of what has left the node. At first it kept those as they were. An independent check then restored one, deleted the old cluster's folder as the guide allowed,
backed up again and restored again: the seals still named the deleted folder. They now follow the node's.

A backup cannot open a running node's logs. Each node that holds the logbook therefore keeps a copy as JSON Lines, and after a restore the log's leader logs those again, each with an id that keeps it from showing twice.

## The library and the server

minio-go takes its keys and endpoint as arguments. AWS's SDK, in its usual form, falls back on a metadata address and a public endpoint, which a coastguard's closed network must never call. So there are no instance roles.
The tests start versitygw, and hold their bucket in memory to the same behaviour. No other server has been tried, AWS's own included, and nor has https.

## Many files

Two days of small files, 11,280 stretches, all in versitygw on loopback. It shared three cores of a very busy machine with the nodes, which were copying it to their own folder meanwhile.

    go test ./internal/trial/live -v -run TimesWithALongHistory -history-days 2 -history-in-store

| | seconds | a month on disks ([catalogue](catalogue.md)) | target for a month |
| --- | --- | --- | --- |
| a killed node is ready | 0.7, 0.8, 0.8 | 1.0 to 3.6 | 5 |
| an emptied node is ready | 17 | 21 | 60 |
| the sector moves | 18 | 21 | 30 |
| the trail of a brief visit | 0.07, 0.08, 0.09 | 0.08 | 2 |
| of a vessel that is in every stretch | **3.4, 3.2, 2.5** | 1.2 | 2 |

The last reads about 2,900 objects, 64 at a time, and a month's would read 4,300. The full coast's files need several requests each.

A run with the whole month gave none of these figures. To index its hours from the store took 12 minutes, and to hasten that we moved aside the folder that the nodes were filling. They had begun to rely on it, so the trail rightly failed.
It also took 40 s to accept reports. We suspect a search for the newest checkpoint on the disk, which there read every seal. That now stops at the first stored one, and the month has not been run again.
