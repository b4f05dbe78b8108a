# Telling the neighbour what was lost

**Problem.** A sector did not know where its neighbour last had a vessel. A zone that was crossed in the same gap as the border raised nothing (W-562), and a broadcast that leapt to a receiver beyond it was believed (T-52). One sector got both right.

| option | why, or why not |
| --- | --- |
| the finals' list of sought vessels | tried before: it leaves out those that the neighbour follows, and raised none of four alerts |
| one new list, from the finals | the tracker does not list a dark vessel that its sites drop, and a zone's wake is the watch's, which can differ from the last fix |
| **two lists: the watch's wakes, and the tracker's silences** | each reader gets just what its own rule already uses, so neither rule changes. Only silences can change a final |

A wake is told for 5 s and then every 30 s, and kept for 30 minutes or until a vessel that was first seen later takes it, by id or MMSI. A silence is told for two minutes, and so needs no memory. Both go only to sectors within 20 km.

**Measured.** In 40 random gaps, two sectors raise every zone alert that one does, and none for a zone that is not crossed. In 30 random silences, one sector and two doubt exactly the ships that leap.

**Limits.** At first a wake was told only for 5 s, and was lost if the mail was stopped just then. Now it comes at most 30 s after the mail, and a vessel takes it once.
If that is late, the way is drawn to where the vessel was first shown, since it may have turned. A leap over a border is doubted some 15 s later than within a sector, since the word comes with a final (by reasoning, not timed).
