# Passages, and a site's record

**The problem.** "Who passed here on Tuesday?" needed SQL on a node's disk. The target was an hour of the full coast in under 1 s, with no new format of history.

**Passages read the stored finals.** `make check-duckdb` holds the answers equal to DuckDB's for a box (73 passages, 15 dark), a strip that a ship crosses in 2 s, and the water near a ship.

| question | choice | why |
| --- | --- | --- |
| The newest ten seconds | A gap, `awaiting_final` | Revision 0 has other young ids, so an answer would change once it was called complete |
| `near`, at a border | The asking node gets the ship's course from all sectors, and sends it to all | A sector's files have only the tracks that it showed |
| A long range | Hour by hour, joined at the asking node | Time goes with the range, and a ship's course is not thinned |

**The target is missed.** An hour takes 4.4 s of one core (`BenchmarkPassagesInAnHourOfTheCoastOnOneCore`: one synthetic file of 360,000 rows, read 240 times from memory, on a busy machine).
Files are read on all idle cores, so five would be needed, if that scales; it was not measured.
I had guessed 1 s, by reading only the latitude of most rows. But rows are in order of id and ids are random, so a harbour's vessels touch nearly every page of all eight columns. Two thirds of the time goes on decoding pages.
To reach the target needs an index of each id's box in each hour, or rows in order of place. Both are new formats, and neither was built.

**A site's record** cannot come from the log: refused scans and delays at the gateway are in none, and the audit is only in snapshots' caches, which new rules cannot read.
In the directory, 30 days of 3,000 sites would be about 18 MB on every node. So the directory's nodes each sample `/v1/sites` every 5 s into a file a day, saved each minute.
An answer takes each day from the node that sampled most of it, and calls the rest `unknown`. The files are in no backup.
