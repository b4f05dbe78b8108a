**Superseded** by [sectors](../sectors.md). The last commit with this mechanism is 901194a.

# Courses by labels: who shows a vessel in revision 0

Finals are [settled](settlement.md) between neighbours. Revision 0 cannot wait for that, and it is what operators watch. There, each region must reach its neighbour's answer alone, by
[courses](seams.md#who-shows-a-vessel). After outages they still failed, and we put that down to a few seconds of doubles. **Most of it was gaps, up to 90 s long, which we had not been counting.**

## The model

The one behind [seams.md](seams.md#courses-through-an-outage) was never committed, so we wrote it again: `internal/trial/outage`, run by `make outages`. Its figures cannot be compared with the old ones.
Real regions are fed from a queue of events, with an outage every 70 s: *short* (4 to 16 s), *long* (10 to 25 s), or *partial*, which strikes each region with a chance of a half. For 25 s afterwards scans and copies are late or lost, and
finals are late. The last receipts before every outage are lost. It is harsher than anything we have seen live, and its counts are for comparing designs.

It counts vessel-seconds against the simulator's truth. A vessel is **disowned** when the regions that have it each leave it to another, and **unclaimed** when it is left to one that has not got it.
*Partial* was new, and found the worst. Two regions come to name a vessel differently, and go by different courses. If each then leaves it to the other, neither hands it over, so nothing ever mends the names.

## What we tried

All are revision 0 on `antimeridian`. Each block has its own seeds, so compare within it. Only the designs that were kept are committed.

| | ids twice | vessels twice | disowned |
| --- | --- | --- | --- |
| *Seeds 1 to 12, all three outages* | | | |
| a course belongs to an id (`8f24a7b`) | 45 | 287 | 1,235 |
| and no vessel takes back a name that it gave up within 20 s | 45 | 287 | 1,235 |
| **a course lists its vessel's labels, and a vessel follows the course of most of its own** | 171 | 104 | 166 |
| and a region repeats a course that its owner has not renewed (not kept) | 116 | 121 | 141 |
| *Seeds 1 to 16, long and partial* | | | |
| by labels | 173 | 75 | 141 |
| by only the three sharpest, as handovers name a vessel | 327 | 216 | 621 |
| all labels, and of two regions that show two vessels under one id, the later gives way | 84 | 75 | 141 |
| instead, **a vessel takes its course's name if its own is another's** | 53 | 75 | 141 |
| **or if the course's is older** | 52 | 75 | 139 |
| *Seeds 1 to 24, all three* | | | |
| those together | 152 | 265 | 463 |
| and **of two courses for one vessel, both regions repeat the newer** | 145 | 258 | 287 |
| and **a course changes only once the vessel has left it,** not when it is about to | 97 | 194 | 285 |
| and **a young vessel is shown where its first report lay** | 76 | 177 | 101 |

- Labels alone made ids twice *worse*. When one stale label had given a vessel its neighbour's name, the old rule hid one of the two, and the new one showed both. The course still knew whose name it was.
  Taking the older name too cut changes of id at a crossing from 61 to 22. The later region's giving way then changed no count. We kept it, since nothing else mends a clash further from the seam.
- A young vessel on a seam was shown by each region for a moment, and got a course from each. Each repeated its own, so they took turns for ever, and any lost receipt left them at odds.
- Repeating unrenewed courses shortened the longest gaps, but added doubles and a second kind of sender. We did not try it again after the later changes.
- **Our first restoring of names was wrong.** One round of courses under swapped names swapped them back 15 s later, which laid down the next such round, for ever. No total showed it: we found it by following the only id that a settled final doubled.
  A vessel now ignores the names on courses that were laid down before it was last restored.

### Young tracks

Both regions have a track's first report long before its newest. In 200 starts of 22 s with no fault, going by that took ids twice from 42 to 0, and vessels twice from 41 to 8. Those left have two ids, for a moment.
[A first *course*](seams.md#courses-through-an-outage) had failed before. This one does not move, lasts 21 s at most, and gives way to any course on the vessel's labels.

It has a price when the regions never get the same first report. With the outage in the first 11 s of a run (48 seeds, three kinds), vessels twice fell from 1,037 to 716, but disowned ones rose from 323 to 938.
We kept it: every run starts, and few start in an outage.

A split had no courses for its first 15 s, since they were laid down by the seams of the moment. They now look 45 s ahead. That, or a young track, probably explains the one run in 24 in which
`TestARegionSplitsWhileNodesDie` doubled an id. We did not repeat it often enough to tell.

### A neighbour that is down

A live check found a vessel in no final for 4 s: its course had crossed into a region that was down, and that had lost it by the time it came back. So we had a region keep a vessel in its own waters
when it has been reported for some time since the neighbour's last handover or copy. Handovers are now sent even when empty. Seeds 1 to 12, all three outages:

| the neighbour is taken for down after | revision 0: vessels twice, gaps | finals before they are settled |
| --- | --- | --- |
| never | 46, 3,526 | 34, 1,575 |
| 6 s | 1,226, 2,905 | 628, 1,298 |
| 9 s | 711, 2,931 | 364, 1,304 |
| 11 s | 491, 2,949 | not run |

That is a poor trade for revision 0. For finals it is a good one, as a settlement can remove a double without the neighbour, but cannot fill a gap. So **only finals do it, after 8 s** (`0dc9908`).
A region cannot tell a dead neighbour from one whose handovers are all lost, so three tests that lose them all now allow both to *propose* the vessel, and hold the settled final to one.

## Before and after

`170c0ea` against this entry's changes up to `0dc9908`, in revision 0. Each cell is `antimeridian` on seeds 1 to 24, and then `seams` on 1 to 12: about 3 million track-seconds for each kind of trouble.

| | no fault: before | after | three kinds of outage: before | after |
| --- | --- | --- | --- | --- |
| vessels twice | 6, 7 | 3, 3 | 576, 373 | 91, 71 |
| ids twice | 5, 6 | 0, 0 | 128, 58 | 76, **76** |
| disowned | 2, 3 | 1, 1 | 2,316, 1,834 | 100, 167 |
| unclaimed | 52, 11 | 56, 16 | 5,720, 5,279 | 5,827, 5,396 |
| changes of id at a change of region | 3, 2 | **10, 13** | 116, 137 | 41, 59 |
| all changes of id | 3,724, 4,265 | 3,724, 4,269 | 14,346, 18,933 | 14,030, 18,470 |

With no fault there are hardly more changes of id, but a young track's can now move it to the other region. In unsettled finals after outages, disowned vessels fell from 2,629 and 2,302 to 66 and 182,
and vessels twice rose from 407 and 317 to 858 and 656, by the rule above. No settled final doubled one, before or after; but the model's settlements wait for every region.

`antimeridian`, `bay`, `wrong-all` and `bay+foreign` scored the same to two decimals on seeds 1 to 3. `fuse` took 14.9 s of CPU for 40 s of the coast before, and 15.0 s after (medians of five, which ranged over 1 s).
Handovers, silences and courses now recognise and rename a vessel by one piece of code, `trace.go`.

## A course from another seam

A later sweep without faults, of `wrong-identity` in regions of three sites, found one vessel twice in revision 0 for 9 s, and under one id for 6 of them (seed 2). A camera had given a label to a new track on one seam, that had been
on a vessel at the region's other seam, 9 km away. The region had the receipt for that vessel's course, and went by it. Its neighbour had never been told, since it did not hear that vessel, and went by the first report.

| a course is ignored | that scenario, seeds 1 to 16, in revision 0: ids, vessels and reports twice | `make outages` |
| --- | --- | --- |
| never, as before | 6, 88, 1,035 | |
| by a label that is 1 km from where the course's vessel was heading | 0, 79, **1,051** | 10 more vessels twice in revision 0 of `seams` |
| for all purposes, unless every region that may show the vessel heard the course's | 0, 79, 1,026 | 2 more changes of id |
| **likewise, but only in deciding who shows it** | 0, 79, 1,026 | the same in every count |

With the last, `wrong-all` in regions of three sites went from 15, 99 and 703 to 10, 91 and 695, on seeds 1 to 12.
The settled finals doubled no id or label in any of them. The 79 that are left in the table are five pairs of tracks 1 to 2 km apart that share a label, for up to 34 s. All begin just as some spoofers turn honest,
so we take them for a false broadcast and its sender on two sides of a seam, but did not trace them.

## What is left

- **Unclaimed vessels did not improve.** They come dozens at once, so we take most to be in the margin of a region whose own tracks have ended in the outage.
- A lost receipt for a first or changed course can still leave two regions at odds. We take that to be why one vessel in `seams`, seed 11, was disowned for 47 s, but did not trace it.
- An id can be on two vessels until a handover gets through: for 19 s at the longest.
- Where a vessel passes 300 m outside its course's region, two regions with different reports may differ for a second or two.
