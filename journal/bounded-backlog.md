# A backlog is a place in the log

**Outcome.** Verdicts go on however far behind the steps are, and memory levels off. The hurry, resting and leaps in place are gone.
**Both targets are missed:** pictures are on time 14 s after an outage of 35 s, not 10, and a node of the full coast takes 3.8 GiB, not 1.5. It takes 2.5 to 3.0 before any outage.
A receiver of 200,000 vessels takes a fifth **more** than it did.

## The problem

Once [live steps overtook the finals](present-first.md), a node of the full coast took 5.0 to 6.8 GiB after an outage. One whose steps were a minute behind stopped giving verdicts.
This was alive in one node, 34 s after an outage of 35 s. The causes are from reading the code.

| MB | usual | then | what pinned it |
| --- | --- | --- | --- |
| reports | 270 | 870 | each queued final had its second's, 22 MB |
| trackers' memories | 300 | 810 | one queued final in five had a live memory for its snapshot. And the window kept 11 s of whole steps while a replica was not current |
| the watch's memories | 15 | 145 | every queued final had one, for its notice |

Besides, every 15 s of an outage had a snapshot, all in one stretch. And if overtaking ended by its time limit, the next live step ran all the queued finals at once, each pinning its step.

## Options

| for finals that wait | |
| --- | --- |
| a short queue | the present then waits for them after all, and finals that wait for mail are in no queue |
| keep the packed records | 8 MB a second in place of 22 |
| write the batches to a file | a second copy of the log |
| **read the records again** (`sector/reread.go`) | chosen. A late final decodes its second once more |

| for verdicts beyond capacity | |
| --- | --- |
| a longer queue of steps | only puts off the end |
| always two sectors, one of which only admits | decodes and judges everything twice, for ever |
| **copy the sector when 10 s of steps have queued** (`replica/admit.go`) | chosen. The copy is dropped once the fusion has come up with it |

| in place of the hurry | |
| --- | --- |
| nothing | pictures are late from the first second of an overload |
| **a tick that has the live steps overtake the finals** | chosen. It puts off half of the steps' work, where the hurry shed a fifth. In the simulation, pictures stay on time at 1.3 times the capacity for over a minute |

Only the chosen ones were built. Work that is put off must still be done: the halves of a sector that had been at 1.4 times its capacity for 70 s were on time 57 to 59 s after it divided.

A replica that is at least 6 s behind another now starts again from the newest snapshot, as after a restart. Bookmarks stay, with the start ahead of history: without them a restart repeats 19 s of steps, or all that history lacks.

## Figures

One run each, on a busy machine. Times are from the nodes' start after an outage of 35 s.

| | program | pictures late for | acknowledgements | peak MiB |
| --- | --- | --- | --- | --- |
| a fifth of the coast, plain sites, three nodes of one core | 18c5b366 | 24 s | 16 s | 1,827 |
| | e1628379 | 14 s | 14 s | 1,279 |
| the full coast, our client, one node of 4 cores, which that nearly fills | 18c5b366 | the 50 s that were left | 11 s | 4,733 |
| | reading again, and the admitter | the same | 20 s | 4,744 |
| | e1628379: that, with the window mended and finals put off | 39 s | 9 s | 3,697 |
| | 37b71713: and late finals' live memories packed | 14 s | 7 s | 3,848 |
| as the first, but outages of 20 s and 15 s, 12 s apart | 18c5b366 | 15 s | 9 s | 1,760 |
| | 37b71713 | 6 s | 4 s | 1,280 |

The machine was quieter for the last run of the full coast, and the run before it had to replay over 10 s of steps. Its peak is now set by the collector's budget of 3,230 MiB: 1.5 to 2.3 GB were alive.

In the simulation, where each step takes 0.3 s, pictures are on time 4.1 s after an outage of 35 s, and 5.5 s after one of ten minutes. No site resends there.

One receiver then sent 200,000 vessels to one node of 4 cores, 20,000 a second. That is about three times its capacity. Of 225 scans, 224 were answered at the first try.

| | peak MiB |
| --- | --- |
| up to 60 finals put off | 8,302 after 120 s, of which history's waiting tracks and snapshots were 2,200 and rising. No final had run for 100 s |
| fewer for more vessels, and history gives way only up to 256 MiB | 10,575 after 90 s |
| that, with at most two live steps in the stages (reverted) | 12,904, and level from 120 s to 225 s |
| **37b71713** | **11,717** after 135 s, 73 s behind |
| 18c5b366, which left out four live steps in five | 9,576 after 135 s, 80 s behind. It too answered every scan so far |

We suppose that the difference is the second lane of steps. One memory of that sector is 260 MB, and about nine are alive. So it is level, but only smaller memories can make it small.

## What is left

- The finals of an outage still run, one by one. For a fifth of the coast, each of the first 90 costs 70 ms though it shows five tracks, and each of the next 360 costs 8 ms.
  To step over them changes the finals of any quiet water, and what its neighbours are told. The present no longer waits for them, so we left that.
- The sites' repeats still take about half of a node in the first seconds.

## Wrong guesses

- **The reports were less than half of it.** The first profile had none, since the load had too few cores to send any. Reading again gained nothing until the window was mended.
- **The log was trimmed under late finals.** It went by the replica's clock, and a final needs the 13 s before its cut. It now goes by the oldest step that is owed.
  If a record has gone all the same, the run ends, and so does that of any half which shares the final.
- **A live step waited for finals of its own record,** which had not been dealt yet. Every replica hung. The simulation caught it.
- **The window first dropped those steps after 2 s.** A stream may go back 3 s once the replica is current again.
- **We took a new start to cost 3 s.** On the full coast with 7% to spare it took 10 to 15, so a restarted replica started again and again, and gained nothing. It now does so only to gain twice what its last start took.
  Such a replica must therefore work off its last seconds itself, where a leap in place cost it one. With so little to spare, that can take minutes.
- **A move waited for replicas to be current,** which overloaded ones never are without a hurry.
- **To go on overtaking through a division** starved the finals whose snapshot the move needs.
