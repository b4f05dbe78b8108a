# Ids that cross a gap

**The problem.** Two boats that exchange berths and labels in an outage send the reports of two that stay ([S-32](bugs/S-32-ids-after-a-long-outage.md)).
Stricter odds saved 6 of 47 wrong ids, and cost 49 new ones. No rule is right, so the picture has to say what it does not know.

**The design.** A memory keeps a list of gaps by id (`tracking/gaps.go`). A mark on the vessel would have had to follow the id through every renaming.

- A track is `reacquired` while its id, or one in its `was`, has an unproven gap, for ten minutes at most. For life, one outage would flag every moored boat for good.
- A broadcast of the same MMSI proves it. So do two sites that come back within 30 s with their old labels, if the vessel is also ten times likelier than its rivals.
- While only one of its sites is back, the id stays open to a rival, for up to 60 s. It used to close after 15 s ([S-34](bugs/S-34-ids-in-a-short-outage.md)).
- A new id lists in `maybe_was` the four likeliest unproven ids, down to odds of 1 in 100. Vessels that their sites dropped count too, so one that comes out of a shadow shows its former id.
- Late reports can fill a gap, so the live memory takes the final's list once that has passed the return.
- A note stays `unconfirmed` beyond the ten minutes, until an operator writes it again. That needs no new kind of act.

**Measured** by the truth, 20 s after the reports resume, in revision 0 and the final together, on seed 1. Only vessels whose sources all follow one true vessel count. No constant was tuned on these runs.
`go test ./internal/trial/promises -run PutsOnAnother -v -args -gap-scenarios A,B` gives a row for each.

| scenario, outage | another's id: flagged | new id: lists the true one | dark, right id: flagged | broadcasting, right id: flagged |
| --- | --- | --- | --- | --- |
| `harbour`, none | - | - | 1 of 195 | 0 of 352 |
| 16 s | - | 0 of 1 | 5 of 195 | 1 of 347 |
| 115 s | 1 of 1 | 19 of 19, with 39 candidates | 178 of 178 | 0 of 335 |
| `bay+mixed+labels+real`, none | - | - | 2 of 330 | 5 of 702 |
| 16 s | - | - | 5 of 356 | 3 of 695 |
| 115 s | - | 18 of 22, with 36 candidates | 328 of 328 | 4 of 688 |

One wrong id is a thin sample. After a gap of over 30 s every dark id is flagged, so none can be missed. After a shorter one, two sites that both exchange two neighbours' labels could still prove a wrong id.

**Cost.** 1.2 s of the 57 s of processor time in a profile of `BenchmarkCoast`, nearly all in listing candidates. That run begins cold, when every id is new. It was not timed after an outage.

**What went wrong on the way.**
- The time at which a receiver last *listed* an MMSI proved ids with fixes from before the gap. It is now the report's own time.
- A radar that turns in 12 s flagged all its tracks at its second scan, before it was known to be slow. A gap no longer than its site's usual one is none.
- The first count had two wrong ids with no flag. They were two ships whose ids revision 0 had exchanged before the outage, and put right during it. The count now begins from vessels on which it and the final agree.

**What is left.** A new id can lack its true candidate, as when a fast craft turned hard among four likelier ones. The tracker also exchanges ids between close vessels with no gap at all: those are `ambiguous`, and not `reacquired`.

## Candidates by reach

The four likeliest lacked the true id in 23 of 117 new ids after 115 s, on seeds 1 to 3 of both coasts. Most were fast craft that had turned, and lay beyond the search or below the odds.

| change | seeds | new ids that lack the true one | candidates each |
| --- | --- | --- | --- |
| none | 1 to 3 | 23 of 117 | 1.8 |
| also every missing id whose vessel could have got there, up to 16 | 1 to 3 | 8 of 115 | 4.2 |
| the same | the three worst runs of 11 to 13 | 11 of 57 | 6.7 |
| and a craft that ended in a neighbour's track is still sought | the same | 5 of 51 | 7.7 |
| all that, on seeds not used before | 41 to 44 | 2 of 175 | 5.5 |

We had not expected the second cause: craft coast through ships while nothing reports them, and are taken for their pieces.
The last two were flagged `reacquired`, or had been listed by a neighbour. On seeds 21 to 24, 6 of 178 lacked it, and one of those, a `part_of` track, said nothing.
In the harbour two runs in eight list just over the test's limit of ten candidates each.

## The candidates that were still missing

We listed every new id that lacked its true one, after outages of 16, 45 and 115 s on `small+real` (seeds 21 to 26), `harbour` (21 to 24) and `bay+mixed+labels+real` (21, 22). With parts and young ids, they were 24 of 294, and 17 were not `reacquired` either.

| cause | change |
| --- | --- |
| A young id, a part's or a ship's ran into a neighbour's track as the last reports aged, and opened no gap | any id that leaves the picture unheard opens one |
| Labels had led the id to a stranger, so it no longer counted as missing | it does, unless its new holder fits its motion |
| A neighbour that only listed the id in `was` proved its gap, with its own labels | only the id's holder can |
| A fast craft was ranked behind 16 moored boats that lay nearer | speed ranks too |
| A stale local track kept the old id going beside the new one | the two may overlap by 15 s |

A complete list is long. With room for 32, a new id had 17.6 candidates after 115 s, though the true one was among the first eight in 210 cases of 214. So a track lists ten, and is `reacquired` if it has more.

| on seeds not used before, 61 to 66: 265 new ids | lack the true one | and are not `reacquired` | candidates each, after 115 s |
| --- | --- | --- | --- |
| before | 12 | 11 | 8.8 |
| after | 9 | 0 | 8.3 |

So most of the gain is in saying that the list is short. **It is not zero:** on seeds 26 to 31, 4 of 251 still said nothing, which were three vessels. Two were craft at 20 m/s that got their ids back, proved them, and then left their tracks behind.
On seeds 21 to 26, the last count before the overlap was 5 of this kind in 294.

To list every dark id that ends, heard or not, on newcomers of up to 30 s (38d7bd49) halved those 4. But it filled the lists: after 115 s, 25 of 197 lacked the true one in place of 9, and four times as many ships were flagged. It was taken out.

## Tracks that fade

We expected outages to be the cause. But with none, 12 of 66 changes of an established id were silent, in the finals of `harbour`, `small+real+incidents` and `small+hulls+dark`, seeds 1 to 3.
Mostly the trackers had lost the craft in a turn or beside a ship. Its track faded while still reported, so no gap was opened, and it was found again 10 to 35 s later.

Now a dark track that was sure for 10 s, and within 30 s becomes doubtful or a part, is sought as missing, both while it fades and after. Its reach grows from when it was last sure.
That left 2 of 68 silent on the same seeds. Track-seconds with `maybe_was` rose from 18.9 to 19.9%, and those with `reacquired` from 1.3 to 1.4%. Asking for a sure past is what keeps the lists short, where 38d7bd49 filled them.

After outages, we traced seven silent changes on seeds 21 to 34 of `harbour` and `small+real`. Three had had their candidates, and lost them when the id moved to another group, or when revision 0 took the final's id.
Candidates now follow the id, which mends those three. A fourth was a fast craft that proved its id and then left its track: fading now takes that proof back.
Of the other three, two have a neighbour's id and are `ambiguous`. The whole sweep was not repeated. [T-92](bugs/T-92-ids-that-change-in-silence.md) is what is left.
