# S-32 After a long outage, a vessel whose labels have changed loses its id, or takes a neighbour's

**Open.** It is what remains of [S-26](S-26-ids-in-an-outage.md).

**How it shows.** We cut 115 s out of two recordings, and asked of the truth whose id each vessel had 30 s after the reports resumed. That also counts what the tracker would have confused in those minutes without an outage.

| | kept its id | got a new one | had another's |
| --- | --- | --- | --- |
| `harbour`, before the attack on S-26 | 321 | 32 | 56 |
| `harbour`, now | 332 | 56 | 21 |
| `bay+mixed+labels+real`, before | 654 | 28 | 20 |
| `bay+mixed+labels+real`, now | 641 | 45 | 15 |

**Cause.** Once its strands are forgotten, a vessel without a broadcast is known only by its labels and its last course. The sites' trackers exchange and reuse labels meanwhile, and vessels turn.

**Tried.** The rules in S-26 prefer a new id to a doubtful one. To believe no single label at all left 16 wrong ids in `harbour`, and 80 new ones. To give an MMSI four times the weight saved 3, but would favour a spoofer.
We did not try to give ids back by position alone. That would suit moored boats, and pass a note to whichever boat had taken the berth.

**Test.** `TestVesselsKeepTheirIDsThoughAllTheirLabelsChangeInALongOutage` is expected to fail.
