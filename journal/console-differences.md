# Consoles on thin links

**The problem.** With its doubts a track takes 52 bytes, so the coast takes 5 Mbit/s. A console on 1.5 Mbit/s missed nearly every second.

**Outcome.** Frames that say how they differ from the last take **10.4 bytes a track,** or 1.0 Mbit/s, and restore the same bytes. That is over the last ten seconds of 26 of `coast`, seed 88, revision 0, offline.

| option | why |
| --- | --- |
| One set of differences for all readers, from the second before | Not built. A reader that skips a second needs a whole frame again. On a thin link that takes 3 s, so it skips again, for ever. Readers also hold different clusters of the last frame |
| Dead reckoning, with wider ellipses | Not built: exact differences already fit |
| **Differences for each stream, from what it was last sent** | Chosen. It cost 780 ns a track on a machine with a load of 200 |
| That for every console | No: 400 consoles are sent 600,000 tracks a second, which would take tenths of a core. The console asks only once it spends over 30% of its time within frames |

A node bounds these streams at 200, since each keeps its last frames: 1.2 MB for the coast.
