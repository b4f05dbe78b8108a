# Classes, lists and manual tracks

**The problem.** A track's `identity` and a manual track belong in the pictures, and a final must depend on the set of records alone.
A class should follow its vessel as a note does. But notes follow through the watch, which reads the live memory, and so depends on the order of arrival.

| option | outcome |
| --- | --- |
| A class is a kind of note in the watch's book | Not built: no final could show it |
| Match each track by the act's id, `was` and MMSI, with no state | My first plan. Wrong: `was` lasts a minute, so a dark vessel would lose its class a minute after a merge |
| Holders that go from final to final, as titles do; a live step starts from those of the final that it reads | Chosen. It goes by MMSI, id, `was`, a plain return from a shadow, a neighbour's claim, and for 15 s by labels |
| A manual track as reports of an invented site | Not built: an operator's guess would be evidence, and would move a measured track |
| A manual track as a function of its act and the time | Chosen. It needs no state, and no title at a border |

So classes and notes follow by two mechanisms, with the same order of preference. A class has no `unconfirmed`.
A quarter of the vessels of `bay+real` and of `harbour` (seed 1) got both, and were followed by the truth for five minutes. Of their tracks, pieces and doubles included, these lacked it:

| | class | note |
| --- | --- | --- |
| `bay+real`: broadcasting; dark | 15.6%; 12.3% | 15.6%; 13.6% |
| `harbour` | 7.0%; 11.7% | 7.0%; 8.9% |

**Size.** A list of 10,000 is 100 kB, and the directory and the book each keep 4,096 spent acts: 400 MB, had a script written it every minute.
So acts are weighed, only the newest 1,024 units can be undone, and a version that nothing can bring back loses its members. Twelve versions of such a list stay.

**Cost.** None until the first mark. With a list of 10,000 and 200 classes on 12,000 tracks, an overlay takes 4.5 ms (`BenchmarkOverlayOnTheCoast`, on a busy machine).

**History** needed no new column. The class is in bits 24 to 26 of `flags`, which older files have as zero. A picture without marks has the bytes that it had.

**Found on the way.**
- An explanation wrote `"sources": null` for a track without any, and the console's card lost its buttons. Only the browser test saw it.
- Two manual tracks in distress at one place passed for copies of one nameless call, and one acknowledgement covered both. A manual call now joins no other.
- A merged manual track ended with its host, and a merge over 1 km raised a second alert. See [the fix](bugs/A-1001-P-1100-H-1005-C-1000-R-1004-manual-distress-ends.md).
