# P-1002 Pictures stopped two minutes after an overload had ended

**Found by** a load test: twice capacity for a minute, and then 0.7 of it.

**How it showed.** Pictures came back, and stopped again near second 195. 22 of the seconds 121 to 215 were late, and the finals ended 103 s behind.

**Cause.** After 180 s the live steps waited for all the finals. Meanwhile bookmarks took a seventh of the cores that those needed.

**Fix.** The live steps may overtake for half an hour, which [was scored](../stale-reserve.md). The backlog is bounded by its queue of 240 instead. A replica that is behind saves a bookmark once a minute, and not every 8 s.

| one run each | late seconds | the newest final at the end |
| --- | --- | --- |
| half an hour | 3 | 46 s old |
| and rarer bookmarks | 0 | on time |

**Test.** `TestTheLiveStepsGoOnWithoutTheFinalsForHalfAnHour`. The bookmarks' rate has only that measurement.

**Cost.** It changes the rules. A restart while behind may repeat a minute of steps. Up to 240 s of reports wait on disk, for 180 before.
