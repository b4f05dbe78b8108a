# History's size: thinned checkpoints, and two retentions

**Outcome.** The full coast keeps 471 GB a day, for 670. **The limit of 350 is missed,** and cannot be met while every report is kept as it was sent: those alone are 351.
Once its reports have expired, a day takes 58 GB. The price of thinning is that an old whole picture takes up to 3.5 times as long.

## The problem

The plan rested on 620 GB a day, of which 35% were checkpoints. We measured again: `make bench-history`, one minute of `coast` from its 30th second, times 1,440.

| | MB a stretch | GB a day |
| --- | --- | --- |
| reports | 60.9 | 351 |
| tracks | 9.4 | 54 |
| the checkpoint | 46.0 | 265 |

The guide still said 520. The checkpoint had grown with the tracker, and nobody had looked.

## How many checkpoints to keep

Each time is of the second that is farthest from a checkpoint, on three cores of a very busy machine, and is one run. The rows without times are arithmetic.

| one in | GB a day | revision 0: s (of a core) | final |
| --- | --- | --- | --- |
| 15 s | 670 | 19 (32) | 11 (18) |
| 30 s | 538 | | |
| **60 s** | **471** | 66 (112) | 34 (59) |
| 120 s | 438 | | |
| none | 405 | | |

When the machine was less busy, the first row took 11 s and 6 s. Beyond a minute, the time doubles for 7% of the disk.

A request ends after 20 s, so the full coast's thinned pictures need a second or third request. The work goes on meanwhile, the next request joins it, and the 503 says so.
That is why the last day is not thinned, which costs 200 GB once, or 1.4% of a month. Trails and the console's replay read stored tracks, and are as quick as before.

Compressing harder gains nothing worth having. One checkpoint is 46.2 MB at zstd's fastest level, 44.7 at the default, and 43.7 at "better", which takes 2.9 s for 0.5.

A checkpoint goes only if an earlier one of its minute leads to it by records alone, under this program's rules. Keeping every fourth by its time would have been simpler,
but the one after new rules, a restore or a loss is not a function of those before it.

## Two retentions

A stretch used to expire as one. It now gets a new seal that names less, and the files that this leaves out are deleted. The checks, the transfers and the backup go by the seal, so they needed no list of what a disk ought to have.
To decide that by the stretch's age would have turned every longer retention into a month of lost files.

The votes on a whole stretch are in the log. Those on its reports or tracks are only asked of the replicas, since the catalogue is the same either way. An earlier release gives none, which keeps everything.

Old alerts and acts are read from checkpoints, which we had first meant to delete with the reports. They are cut down to that part instead: 3.1 MB of 46, in 0.5 s of a core each minute.

## Wrong guesses

- That thinning would reach the limit. Even the plan's own figures leave 403 GB without any checkpoint.
- That three minutes of margin would still let `verify` begin where pictures do. It needs two minutes of records before a checkpoint, so it now begins up to 45 s later.
- That a node could tell from its settings where its reports begin. After a restart with a longer retention it claimed them all. It now searches its seals.

## What is left

- Covariances are 20 of a report's 33 bytes ([history-encoding](history-encoding.md)). Only another encoding, or rounding them, would reach 350 GB.
- A backup that runs each minute takes every checkpoint, and is never thinned. Nor is history from before an upgrade.
- Every replica that is asked computes an old picture, since the next is asked when the first is slow.
