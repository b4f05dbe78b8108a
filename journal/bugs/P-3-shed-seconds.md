# P-3 After an outage, some seconds have no revision 0 (open)

**How it shows.** While every replica is over 4 s behind, as after a long outage on busy nodes, four seconds in five get no revision 0, for good.

**Cause.** By design: the log then hurries, so that the replicas can catch up.

**What was done.** Those seconds keep their finals and alerts, are counted and logged, and are answered with "never published" ([S-7](S-7-hurry.md)). The hurry itself stays,
since nodes with few cores to spare come back slowly even with it ([P-2](P-2-repeats.md)). It was not tried without.

**Test.** `TestEverySecondHasARevision0InAHurry`, which is marked.
