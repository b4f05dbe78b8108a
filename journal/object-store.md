# Older history in an S3 store

**Outcome.** A stretch is uploaded after three minutes. After `local_days`, each replica reads it back and keeps only its seal, of a few kB. With the default two days, a node of the full coast holds 0.9 TB in place of 12, by arithmetic.

**The problem.** A month was on every replica's disk. So an emptied node needed days before another disk could be replaced, and the smallest disk bounded the retention.

## What stays on the disk

Only the last option was built.

| option | why not |
| --- | --- |
| The store is one more peer, and a reader copies a stretch back. The earlier seam assumed this | A month's trail touches 4,300 stretches, which is 300 GB. An export reads two seals of each hour, so even one of the last minute would make 1,440 requests, and fail while the store is down |
| The catalogue says what is in the store | A new record of the log, and one replica's word would delete the others' copies |
| **The seal stays, and says in which folder its files are** | Chosen. The repair, the survey, backups and moves go by seals as before. Only `shelf` knows where a file is read from |

Reports, tracks and checkpoints are objects named by their checksums. Replicas' checkpoints can differ, and two may upload at once: then either seal wins, and each names objects that exist.
So nothing is deleted because a seal no longer names it, but only because its kind has expired. For the same reason checkpoints are thinned once, as they are uploaded.

The store is asked for a seal only if no node has it and it is over three minutes old. As one more source of everything, a store that was down would have turned "nobody has it" into "unknown", on which a recovery waits.

## An emptied node

The first design (86153a0a) was ready as soon as a majority were whole without it, which is no longer allowed. But even the seals of a month are 172,800 files, and two days of local copies take four hours at 50 MB/s.

| option | why not |
| --- | --- |
| Peers tell a time before which all is stored | A peer with a hole would have to know of it, and three emptied in turn would pass on a word that none could check |
| **The node lists the store, an hour to a request** | Chosen. A seal is put only after all that it names has been read back, so its name is the proof. If the store is down, the node copies everything first, as without one |

This is why a stretch is uploaded after three minutes, and not when it leaves the disks.

## Two clusters with one URL

Hashes do not keep clusters apart. A trial restored from production's backup has the same stretches, perhaps with a shorter retention. So each cluster writes and deletes only under its own id, which a restore draws anew.
A restored seal names the old folder. The new cluster reads from there, copies to its own, and never deletes the old. A backup's seals follow, once its recheck meets one that has moved.
A copy of every disk has the same id, and cannot be told from the original.

## What is checked, and what that costs

Each replica reads every byte back before it deletes, and the uploader once more, so the full coast downloads 1.6 TB a day, which a public cloud charges for. One could vouch for all, but then one node's fault would cost three copies.
The scrub asks only for each object's last byte. A changed byte is found only by a reader, who gets 503.

## The library and the server

minio-go takes its keys and endpoint as arguments. AWS's SDK, in its usual form, falls back on a metadata address and a public endpoint, which a coast guard's closed network must never call.
minio-go too would call a region's own host, so its transport refuses any but the endpoint's. The first design read the `AWS_*` variables, which may have been set for something else.
The tests build versitygw from its Go module, and hold their bucket in memory to the same behaviour. No other server has been tried, AWS's own included, and nor has https. Backups to a bucket were not ported.

## A month of files

172,569 stretches of small files, all but the last 20 minutes in versitygw on loopback. One run, on a machine with a load of 100 on 32 cores.

    go test ./internal/trial/live -v -run TimesWithALongHistory -history-days 30 -history-in-store -timeout 30m

| | seconds | target |
| --- | --- | --- |
| a killed node is ready | 1.0, 0.8, 0.9 | 5 |
| an emptied node is ready | 12 | 60 |
| the sector moves | 13 | |
| the trail of a brief visit | 0.2, 0.2, 0.3 | |
| of a vessel that is in every stretch | 2.8, 2.2, 2.5 | |

The last reads about 4,300 objects, 64 at a time. The full coast's files need several requests each.

## Under faults

Three simulated clusters with `local_days: 0` took 100 drawn faults each, while their store refused writes for one minute in three. No promise was broken (`go test ./internal/trial/bubble -run WithAStore -store-runs 3`).
