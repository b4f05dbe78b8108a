# P-3 After an outage, some seconds have no revision 0 (open)

**How it shows.** While every replica stays over 4 s behind, as after a long outage on busy nodes, four seconds in five get no revision 0, for good. A brief collision alert can then come late or not at all.

**Cause.** By design: the log then hurries, so that the replicas can catch up.

**What was done.** Those seconds keep their finals and alerts, are counted and logged, and are answered with "never published" ([S-7](S-7-hurry.md)).
A hurry used to begin a second after all were behind, which they are after every outage. It now waits 8 s, so nodes that catch up in that time shed nothing. That costs those which cannot about 2 s more.

**Why it stays.** We timed each stage on one core, for a second of half the coast:

| | final step | live step | drawing | alerts, with the drawing of shed seconds | digest | all |
| --- | --- | --- | --- | --- | --- | --- |
| no hurry | 230 ms | 175 ms | 120 ms | 38 ms | 12 ms | 575 ms |
| hurry | 230 ms | 42 ms | 72 ms | 100 ms | 12 ms | 456 ms |

That is only a fifth. But the foremost replica on 2 cores gains about 0.65 s each second with it, and by those figures would gain 0.3 s without, so [P-2](P-2-repeats.md) would come back. We did not run that.
The saving is all in live steps, and collision alerts depend on those, so no hurry that saves anything can leave every alert as it was.

**Test.** `TestEverySecondHasARevision0InAHurry`, which is marked. The wait of 8 s has no test.
