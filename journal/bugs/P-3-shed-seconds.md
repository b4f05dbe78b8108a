# P-3 After an outage, some seconds have no revision 0

**Fixed** by deleting the hurry: see [the present comes first](../present-first.md). The rest of this page is of the time before.

**How it shows.** While every replica stays over 4 s behind, as after a long outage on busy nodes, four seconds in five get no revision 0, for good. An alert of such a second comes up to 4 s late, and a marginal one can differ.

**Cause.** By design: the log then hurries, so that the replicas can catch up.

**What was done.** Those seconds keep their finals and alerts, are counted and logged, and are answered with "never published" ([S-7](S-7-hurry.md)).
A hurry used to begin a second after all were behind, which they are after every outage. It now waits 8 s, so nodes that catch up in that time shed nothing. That costs those which cannot about 2 s more.

**What it costs in alerts.** We ran the drill on seeds 1 to 3 of `harbour+real+incidents`, with no hurry and with one that never ended. It finds about as much, but not just the same.

| found | distress | zone entries | close passes | switched off | spoofers | sinkings | dragging | rendezvous | needless alerts |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| no hurry | 24 | 291 | 350 | 53 | 24 | 14 | 5 | 0 | 15 |
| hurry | 24 | 289 | 352 | 53 | 23 | 13 | 5 | 1 | 15 |

The alerts read every second either way. They differ since the tracks do: the live memory takes other steps. Those steps are all that a hurry saves, so none that saves anything can leave every alert as it was.

**Why it stays.** We timed each stage on one core, for a second of half the coast:

| | final step | live step | drawing | alerts, with the drawing of shed seconds | digest | all |
| --- | --- | --- | --- | --- | --- | --- |
| no hurry | 230 ms | 175 ms | 120 ms | 38 ms | 12 ms | 575 ms |
| hurry | 230 ms | 42 ms | 72 ms | 100 ms | 12 ms | 456 ms |

That is only a fifth. But on 2 cores it is about all that the foremost replica has to spare, so [P-2](P-2-repeats.md) would come back.

**An attempt that failed.** The shed seconds are drawn anyway, for the alerts, so we published those drawings as their revision 0. Versions must come in order, so the finals in between had to wait for the end of the round.
The marked test then passed. But history finds a picture by the time at which it was due, and these were cut later. It still said "never published" of them. Worse, when an outage struck in a hurry, the two finals that were
waiting fell between two stretches, and their stored tracks could not be found. That is just what happens in P-2's run. We would not risk finals for a picture that nobody sees in time, and took it back.

**Test.** `TestEverySecondHasARevision0InAHurry`, which is now `TestEverySecondHasARevision0WhileTheSectorIsBehind`.
