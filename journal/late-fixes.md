# Late fixes: remote vessels beside the tracker

**Outcome.** Satellite AIS, LRIT and VMS are shown as [remote vessels](../docs/remote.md). 200,000 of them, with 555 fixes a second, take 0.2 core and about 600 MiB on a node that computes.
The Solent's real vessels are 98.7 to 99.5% inside their ellipses. **One target is missed:** a vessel at anchor gets an ellipse under 500 m only if it says that it is.
All figures are from a Xeon that was shared with other work, at a load of 60 to 130 on 32 cores.

## The problem

A fix that was over three minutes old was counted and dropped (K-61). The tracker cannot take such fixes: it predicts in straight lines, forgets in minutes, and spends microseconds on each vessel in each second.
But every picture must list every vessel, and its digest is the SHA-256 of all its bytes.

## Where is the vessel?

The Solent's 91 vessels were thinned to a fix each 5 to 60 minutes, delayed by up to 30, and sampled each 30 s, for ten seeds. The median age is 27 minutes.

| at its fix | share of samples | over 240 m away by now | distance over age: median; 99th percentile |
| --- | --- | --- | --- |
| under way | 26% | 76% | 1.1; 7.8 m/s |
| still, first fix | 38% | 12% | 0; 2.9 |
| still, where it was at its last fix too | 31% | 7% | 0; 3.4 |
| still, just arrived | 5% | 37% | 0.1; 5.4 |

The half-axes are age × √(a² + (b v)²) along the course, and have c b v across. The centre makes a share of the way that falls from 1 to g. Of 81 sets, some:

| g | a, m/s | b | c | outside | of those under way | median area over that of the water within reach |
| --- | --- | --- | --- | --- | --- | --- |
| 0.25 | 3.5 | 0.7 | 0.6 | 1.43% | 2.58% | 0.55 |
| 0.25 | 4 | 0.7 | 0.8 | 1.03% | 1.62% | 0.71 |
| **0.4** | **4** | **1** | **0.6** | **0.88%** | **0.84%** | **0.88** |
| 0.4 | 4 | 1 | 0.8 | 0.86% | 0.71% | 0.96 |

With b = 1, a ship that holds its course for ever stays inside, which the Solent cannot test and the open sea needs. The reach is at the vessel's own highest speed.
The numbers were fitted on this recording, and no other that we have is long enough to check them.

| check | inside | shown once | area over reach | still: across |
| --- | --- | --- | --- | --- |
| `score --scenario solent-late`, seeds 1 to 6 | 98.87, 98.72, 98.84, 98.98, 99.47, 99.07% | all | 0.70 to 0.83 (seeds 1 to 3) | 14 to 15 km |
| the recording's own rows at 60 moments, through the agent, on three nodes | 99.24% of 3,143 | all 3,760 | 0.94 | 13 km |
| `solent-late+hulls`, where every vessel says "moored" the moment that it stops | 92.4, 92.7, 94.1% | all | 0.70 to 0.83 | 402 to 427 m |
| `offshore`, invented, seeds 1 and 2 | 99.9, 100% | all | 1.5 | 402 m |

**Why the anchor target is missed.** The recording has no statuses, and in a ferry port a vessel that lies still often leaves. We looked for a group that stays: by speed exactly 0, by an unknown course, by an earlier fix at the same place, and by age.
The best large one still loses 3% in its first 15 minutes. A median under 500 m needs small ellipses on 34% of all samples, and the best 31% alone would put 2.2% outside, where 1.5% is allowed.
So only a stated "at anchor" or "moored" earns one. The third row is the worst case for that rule, and it fails there. Since then moored ferries, tugs and fast craft are excepted, by ship type. That only widens, and we have no data to measure it.

## What does it cost?

| design | why not |
| --- | --- |
| in the tracker | it steps, draws and saves each vessel each second |
| a route of its own, drawn on request | free, but the contract puts every vessel in the picture, and consoles, feeds and scopes read only that |
| reckoned anew for each picture | about 0.5 µs to draw and encode, and 330 bytes of garbage, for each vessel in each picture |
| **held for 30 s, already encoded, in blocks that never change** | chosen |

The first three were reasoned about, and not built. In the last, 16,384 blocks hold a dozen vessels each, as packed columns. A block keeps its tracks' bytes for the picture, and for consoles once one has asked.
News rewrites one block. A second's final shares its blocks with its revision 0. The digest is streamed over the blocks, so the whole picture is put together only for a reader of it.

`go test ./internal/sector -run none -bench Remote`, with 200,000 vessels and 4 workers. A second is a revision 0 and a final.

| | a second | a vessel | garbage |
| --- | --- | --- | --- |
| no news | 3.4 ms | 17 ns | 2.8 MB |
| 555 fixes | 16 ms | 80 ns | 7.2 MB |
| the same, and both digests | 129 ms | 645 ns | 7.2 MB |
| the floor: SHA-256 of 43 MB, twice | 70 ms | 350 ns | |
| one snapshot | 39 ms | 58 bytes | 90 MB, in gob's buffers |

On three nodes, through the agent, the first 200,000 fixes were all accepted under the default limits. Then, with 555 a second:

| | cores of each node | MiB | revision 0, mean delay |
| --- | --- | --- | --- |
| before any fix | 0.04, 0.03, 0.03 | 79, 77, 76 | |
| no console | 0.20, 0.21, 0.04 | 571, 622, 172 | 138 ms, of which 100 is the wait for reports |
| a console on the first | 0.40, 0.22, 0.04 | 691, 602, 156 | |

A past view took 0.3 to 0.9 s, a search 0.3 s, and the whole picture as JSON 0.5 s and 91 MB. A node that was killed came back to the same bytes.

**A coast with none** has the same digest and the same garbage in `bench core` on `fifty`, and none of the new code shows in its profile.
In seven pairs of runs it took 9,251 to 12,420 ns a report before, and 9,840 to 12,259 after. The first of a pair was the faster in six, whichever it was.

**What stands in the way.** The contract's digest is most of the cost, and a digest of blocks' digests would end it. A console costs 0.2 core, once for all consoles, and each frame's clusters are sorted anew.
Each checkpoint holds the whole register, 7.8 MB as stored, where few of its blocks have changed.

## The other decisions

- **Every sector keeps every fix.** A vessel's next fix may be 500 km from its last, so a handover would have to reach any sector. Instead each shows the vessels that are drawn in its own waters, and a division has nothing to do. It costs each sector 58 bytes a vessel, and the mail.
- **History stores a remote track when its fix comes.** Every second's would be 400,000 rows a second, against the coast's 24,000. So past views are replayed.
- **The id is a scrambled MMSI,** and the tracker claims it. At first only a track that was born with the broadcast took it, and 18 of 28 vessels in `offshore` changed id on entering cover: a radar had seen them first.
  Claiming it when the broadcast is first heard left 16. Most of those had been live before their first fix, and fell back on it while a link was down. So on one sector with a remote site, every new broadcast gets that id from the start: 0 of 28, and 0 of 32.
  With three sectors 11 km wide, 22 of 58 still change, and list the old id in `was`. Two sectors must never make the same id.
- **A dark echo is never taken for a remote vessel.** In an ellipse of kilometres that is a guess, and it would hide one of the two. Matching the fix against past finals could do it soundly, and was not built.
- **Late fixes are no sign that a receiver watches.** A shore feed that falls minutes behind still raises `blind`.
