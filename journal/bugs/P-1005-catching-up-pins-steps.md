# P-1005 A replica that caught up pinned 11 s of steps

**Found by** a load test with an outage of 35 s, on nodes of 2 cores.

**How it showed.** A node took 4,274 MiB, and pictures were back after 71 s.

**Cause.** The window kept a whole revision 0 until a later revision replaced it. None does while the live steps overtake, or while no scan is late.

**Fix.** A revision 0 that was announced to nobody goes after a second, if the steps overtake or the pictures are large.

**Test.** `TestAReplicaThatCatchesUpPinsOnlyItsNewestStep`. The same load then took 3,503 MiB, and pictures were back after 38 s. In two runs in which other programs shared the cores, that still took 71 s.

**Cost.** Just after such a replica becomes current, those seconds come from another replica or from history.
