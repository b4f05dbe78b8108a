# Passages

**The problem.** "Who passed here on Tuesday?" needed SQL on a node's disk. The target is two hours of a harbour on the full coast in under 2 s.

**Passages read the stored finals.** `make check-duckdb` holds the answers equal to DuckDB's for a box (74 passages, 16 dark), a strip that a ship crosses in 2 s, and the water near a ship.

| question | choice | why |
| --- | --- | --- |
| The newest ten seconds | A gap, `awaiting_final` | Revision 0 has other young ids, so an answer would change once it was called complete |
| `near`, at a border | The asking node gets the ship's course from all sectors, and sends it to all | A sector's files have only the tracks that it showed |
| A long range | Hour by hour, joined at the asking node | Time goes with the range, and a ship's course is not thinned |

**The target was missed at first, and [rows are now in order of place](history-writer.md#rows-in-order-of-place).** An hour took 4.4 to 4.7 s of one core (`BenchmarkPassagesInAnHourOfTheCoastOnOneCore`: one synthetic file of 360,000 rows, read 240 times from memory, on a busy machine).
Files are read on all idle cores, so five would be needed, if that scales; it was not measured.
I had guessed 1 s, by reading only the latitude of most rows. But rows are in order of id and ids are random, so a harbour's vessels touch nearly every page of all eight columns. Two thirds of the time goes on decoding pages.
To reach the target needs an index of each id's box in each hour, or rows in order of place.

On `fifty` and three nodes, on a machine whose load was 120, a search of 333 s took 0.33 s (median of 77; worst 1.04 s). With searches back to back, 15 of 360 pictures came later than 0.5 s, and 22 without them. None took over 0.75 s.
