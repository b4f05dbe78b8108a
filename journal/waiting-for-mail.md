# Finals wait for their neighbours' mail

**The problem.** After a plain outage, 28% and 35% of the finals of two coasts with several sectors differed from an offline fusion of the accepted reports.
A sector's first record after the gap cut all the gap's finals at once. The neighbours' letters for those seconds then came too late, and so did their notices.

The notices matter as much as the letters. Final t reads the neighbour's notice of t − 2 s, and a title lapses after 5 s without one. So the sectors must go through a gap in step, two finals for each exchange.

## Options

Only the last was built. The others were rejected by reading.

| option | why not |
| --- | --- |
| Hold the log's clock until the mail has come | Verdicts would wait too, and timely reports would become late |
| Let the cuts trail the clock | History, checkpoints and versions all take a cut to belong to the first record at its time |
| Draw the finals again when the mail comes | A final never changes. Repairing only the memory is not enough, since its notices have gone out |
| Time out by the ticks alone | The patience after an outage depends on the gaps between ticks, which no export has. The checker could not recompute `unheard` |
| **Cut on time, keep the final's input open, and hand the cut out later** | chosen |

A watermark in each parcel says which seconds are complete. A timeout is a record of mail that the sector's own replicas log. `Outcome.Due` has the cuts at their times, for history, and `Outcome.Cuts` has them once they can be drawn.

## Results

Four sectors of real nodes, 60 ships that cross the borders, and 15 s without the nodes. One run each, on three busy cores.

| killed | finals | say `unheard` | differ from `fuse` | differ, and do not say so |
| --- | --- | --- | --- | --- |
| all three nodes | 212 | 0 | 0 | 0 |
| three of six, first attempt | 204 | 82 | 73 | 4 |
| all three, as it is now | 196 | 0 | 0 | 0 |
| three of six, as it is now | 200 | 156 | 71 | 0 |

`coastpic faults --scenario borders --strait-vessels 120` kept every promise of safety, and all that is owed, in both of these:

| faults | finals | say `unheard` |
| --- | --- | --- |
| `--outages --seed 71`: a majority frozen, killed and cut off | 931 | 0 |
| `--sectors --nodes 6 --seed 72`: a sector's nodes frozen, and killed | 687 | 657 |

Offline, `borders` with seed 73 flags none of its 145,602 tracks `border` after the first 15 s.

**A wrong guess.** We thought that a sector which gets all its mail has nothing to say. The four finals above were of one that had been down. It got every notice, but its neighbours had made those without its own, and had renamed its vessels.
A notice now carries the second of the newest lack that it rests on. It is that second which spreads, and not the time of hearing, or two sectors would keep each other flagged for ever.

## The finals after an unheard one

Their memory has differed, and it never quite returns. Three sectors in one process, 75 vessels of `borders`, the middle one down from second 20 to 35:

| minute | finals | say `unheard` | differ in any byte | tracks with another id | furthest apart |
| --- | --- | --- | --- | --- | --- |
| 1 | 518 | 353 | 120 | 0 | 2.7 m |
| 2 | 420 | 420 | 129 | 0 | under 5 cm |
| 7 | 420 | 420 | 61 | 0 | under 5 cm |
| 10 | 420 | 0 | 49 | 0 | under 5 cm |

To flag every final that may differ, `unheard` would have to stay for ever, and would say nothing. It stays for 451 s, the longest that a missed report could have been remembered. A timeout after which nothing proves to have been missed flags only the finals around it.

## How far the flag must go

The flag was both too short and too broad. Finals still differed after its 451 s, and it was on 59% of finals after a rolling upgrade, and on 97% under faults of single sectors.

**We expected to narrow it by region,** since missed letters lie near a border. So we measured where finals differ. Three sectors of `borders` with 160 vessels, the middle one down from second 60 to 80.
Each cell is the tracks that differ in any byte in seconds 90 to 135, and the furthest apart:

| run | the west's region at the border | its far region | the sector that was down |
| --- | --- | --- | --- |
| seed 6 | 67%; 13 cm | 61%; 4 cm | none |
| seed 7 | none | none | none |
| `+real`, seed 6 | 93%; **53 m,** and 22 with other ids | 86%; 5 cm | none |
| `+real`, seed 7 | 87%; **42 m,** and 6 with other ids | 63%; 16 cm | none |

What is learned about a site reaches every vessel that it sees. And "under 5 cm" above was luck: among hulls it is tens of metres. With 75 point vessels, one final still differed 8 minutes after the outage.

| option | why not |
| --- | --- |
| Flag by region | Unsound, as the far region shows |
| Flag only until the mail resumes | Unsound: up to 53 m, with no flag |
| Say `unheard` for ever | Sound, but a reader could no longer tell a picture that may lack vessels |
| Keep a second final memory that waits for all mail, and go back to it | The only way to be both sound and short. But its notices must wait too, so every sector of the coast would keep and redo all the finals of any one's outage. Ids would jump back with no `was`, and past any bound it fails as before. Not built |
| **`fuse --mail`, and `missed_ms` for ever** | chosen |

A final depends on the accepted reports and on what its sector heard, and history exports both. So `fuse` can make every final of a cluster, flagged or not.
`missed_ms` says whether it needs the mail for that. It has no timer, so no final differs in silence. `unheard` keeps its 451 s.

The breadth that was needless had other causes:
- **A mere timeout spread as if mail had been missed.** A notice now has both seconds, and the first counts for only 8 s.
- **Far sectors' notices spread it,** though they can change no track. Only those within 22 km do now.
- **A sector sends nothing while its rules change,** and its log shows no gap. Replicas now see that in its status, and wait. They also log no timeout in their own first 8 s.

Three cases had no flag: a guest's quarantine that came after its second was cut, the empty finals that a long outage passes over, and the 8 s of `border` flags after a harmless timeout.

Four sectors on six simulated nodes, from their exports (`bubble/fuse_test.go`):

| fault | finals | say `unheard` | other tracks than plain `fuse` | of those, unflagged | differ from `fuse --mail` |
| --- | --- | --- | --- | --- | --- |
| two nodes killed for 15 s, then two frozen for 6 s | 304 | 244 | 74 | 0 | 0 |
| all killed; back after 20 s and 38 s | 316 | 0 | 0 | 0 | 0 |

So after a real loss, about two flagged finals in three are still right. Nothing short of the second memory can tell which.

## A vessel that crosses after a pause

A sector that has paused gives vessels away as from seconds that have passed, and stops showing them at once. Its neighbour reads that only at its next final. The letters are on time by then, so nothing was flagged.
A gift counts from 16 s after its notice. So a live step now says `unheard` whenever its second is over 16 s beyond the last notice that its final has read.
In 72 pauses, with notices 4 s behind the letters, the vessel was missing unflagged for 4 seconds in all, and now for none.
Our first test passed without the fix, since its notices were never slow. The second failed for another cause: the first report after a pause reaches the neighbour after that second's cut, which is not promised.

## Costs

Each pair of sectors exchanges two small records a second each way, even when idle. That grows with the square of their number. Live pictures [no longer wait](present-first.md) for the finals.
