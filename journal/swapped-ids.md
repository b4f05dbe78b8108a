# Ids that pass to a neighbour

**The problem.** Two boats that meet, and whose sites' trackers then each follow the other, send the same reports as two that cross. A craft that ends in a ship's track may be a piece of it, or not.
By the truth, 61 established ids went over to another vessel in six runs of 240 s (`harbour`, `small+real` and `bay+real`, seeds 1 and 2), and more former ids than that led to one. Many were `ambiguous` for a moment, but their notes and ids said nothing.
[Exchanging ids](identity-register.md#ids-that-changed-without-was) had been tried, and is wrong where the sites are the ones that erred. So the output has to say it.

**Which sign?** Each was computed from those runs' pictures. A right id is a dark vessel's, and no part's.

| sign | swaps that have it, of 61 | minutes of a right id that have it |
| --- | --- | --- |
| `ambiguous`, as it was | 45 | 14% |
| a neighbour within 2 sigmas, in place and velocity | 59 | 45% |
| a neighbour within 20 m | 35 | 10% |
| it holds more of other ids' local tracks than of its own | 48 | 24% |
| most of its labels are new within 5 s | 28 | 6% |
| a jump of over 50 m | 33 | 5% |
| the id had left the picture | 30 | 3% |
| it is a `part_of` | 43 | 4% |
| its MMSI changed | 18 | 0% |

We expected the exchange of local tracks to be the sign. It is useless alone: in a harbour, 82% of right minutes have one go each way. We also blamed the sites, but most swapped ids had kept none of their labels: association had moved them.
No cheap sign finds more than 43, but the cheap ones find different cases.

**The design.**
- The tracker (`tracking/swaps.go`) takes the union of the cheap signs, and only beside another vessel. The track is then `ambiguous` for 15 s.
- The watch (`alerts/swaps.go`) remembers it. `/v1/tracks/ID`, its trail and its note are `unconfirmed` from then on. An operator or the note's own MMSI confirms the note.
- A link of the register is doubtful unless an operator or an MMSI vouches for it, or it only renames a track that was in no doubt. So a ship's own id stays confirmed, while that of a craft which ended in it is not.
- A claim carries both doubts over a border, and a `skip` keeps them.

| not chosen | why |
| --- | --- |
| `reacquired`, for ten minutes | most dark craft of a harbour would have it, and it would no longer mean a gap |
| the neighbour's id in `maybe_was` | that neighbour is often a broadcasting ship, which the craft cannot have been |
| doubting a note in every ambiguous second | nobody could confirm one on a boat that lies beside another. It is doubted when that state begins or ends |
| letting a broadcast clear an id's doubt | tried. A craft that had briefly borne a ship's MMSI was then "proved" to be the ship. Without it, and with any change of MMSI counted, unwarned ids fell from 13 to 3 of 182 |

**Measured** by the truth, over 180 s. An id counts once all its sources have followed one vessel for 15 s, and is wrong once it leads to a track that has followed another for 5 s.
A track that goes on broadcasting its MMSI counts as the same vessel. The signs were chosen on seeds 1 to 11. Seeds 41 to 49 then had one swap in 125 with no flag, by a jump of 335 m, so neighbours are sought to 500 m and not 300.

Twelve runs on seeds not used before, 61 to 66, of the same three coasts:

| | before | after |
| --- | --- | --- |
| swaps with no flag, of 89 in revision 0 and 69 in the finals | 12 and 6 | 0 and 0 |
| ids that lead to another vessel and are not `unconfirmed`, of 185 | 173 | 0 |
| right dark ids: seconds that are flagged, and `unconfirmed` | 4.3% and 1.9% | 8.7% and 29.5% |
| right broadcasting ids: the same | 3.4% and 0.6% | 3.9% and 3.6% |

    go test ./internal/trial/promises -run PassesToANeighbour -v -args -swap-scenarios harbour -swap-seed 61 -swap-seeds 6

**Cost.** 0.17 s of the steps' 28.6 s, in a profile of `BenchmarkCoast`.

**What is left.** The swaps are as many as before. The signs are not a proof: one to a vessel that no site tracks apart shows none. In a harbour most dark ids become `unconfirmed` in time.
