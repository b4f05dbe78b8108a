# Sleep: the ocean

**Problem.** An ocean has many vessels and little news. On `anchored`, 200,000 ships each report every three minutes, and with [rest](rest.md) 62% of them were still awake in a step.
The core took 7.2 cores, or 36 µs a ship each second. The target is a tenth of 4f62cb78's cost.

## Why they were awake
| reason | share of the time |
| --- | --- |
| a broadcast has missed its turn from 162 s on, and only a current one could rest | 10% |
| each was reviewed every 16 s, and brought its neighbours within 1 km | 6%, and 8% more for those |
| a vessel with one feed had to be a minute old | the first 60 s |

## The design
- A vessel that is only a slow broadcast, out of every radar's and camera's range, **sleeps** until its next report, or until its standing may change. No review wakes it, and the glance does not read its reports.
  It keeps its place in the memory, so every other reason to wake finds it by id, label, MMSI or place, as before.
- The audit's sample leaves sleepers out. They have no witness, and so nothing to tell it.
- One that lies still and has one source is drawn every 16 s, into a **portrait**. The pictures between carry that on by the same process noise. Its bound grows by the most that it can, which in the test is a few percent more than it needs.
  The memory stores it, since it rests on what was known when it was drawn. Each step draws a sixteenth of them anew, and at least one of each site's. If those have come out over 2% wider, so are all of that site's.
  A list of what could outdate a portrait came first, and the twin test soon found something that it lacked.
- A new vessel sleeps from its first report, and wakes once when it comes of age. That took the first 40 s of 30,000 anchored ships from 76 to 42 µs a report.
- A site that is in doubt wakes its sleepers only if it has hung. Otherwise each return of a feed woke the whole ocean for 20 s.
- No step sorts all ids any more, or makes a listing of each vessel.

| option | why not |
| --- | --- |
| take sleepers out of the memory, into a store that steps share | It would save the step's passes, a quarter of what is left. But a dozen rules look vessels up, in both memories, and each that was missed would hide one |
| hold a track constant, and keep its bytes | Its ellipse would have to be that of the last second. And a copy of a track that carries its bytes can be changed without them |
| interpolate between two drawings | A predicted covariance is not convex in time, so that can fall below the floor |
| portraits for two sources or more | The intersection of predictions is wider than the prediction of an intersection |

**A wrong guess.** The first sleepers were far too wide. A vessel's mean velocity moved only when the rules saw it, so one fix with some noise looked like weaving for minutes.
The mean now makes up for the seconds of a rest, and a vessel that seems to weave does not sleep.

To let every young broadcast with no echo rest, which sleep at first relied on, raised needless flags by half on `patchy-spoofers`. It was taken back.

**What it costs.** A radar that is added to the coast counts against a sleeper that it does not see only after the sleeper's next report.

## Figures
`bench core --from 200 --to 220` on `anchored` at half its size: 100,000 ships on half the sea, with the same strait. The full size needs over 6 GB for the old program. One core of a very busy Xeon.

| | processor seconds for 20 s | allocated, MB a second | alive, MiB | awake |
| --- | --- | --- | --- | --- |
| 4f62cb78 | 100.7 | 1,526 | 1,486 | all |
| with sleep and portraits | 21.6 | 583 | 1,528 | 14% |
| and pictures that are sized at once, sleep from the first report, and less memory in the alerts | 20.1 | 310 | 1,139 | 12% |

A second pair of runs, of 4f62cb78 and 1ddb3398, took 82.5 and 14.9 s. That is **0.18 to 0.20 of the old cost, and the target of 0.10 is missed.** The strait costs the same at any size, so the full scenario should do a little better.

| of those 20.1 s | | |
| --- | --- | --- |
| the rules | 3.6 | mostly the strait, whose hulls do not rest |
| sealing two pictures a second | 3.4 | 1.1 is SHA-256, which is the floor while a picture's digest covers all its bytes |
| drawing and portraits | 3.0 | |
| the step's passes over every strand and outline: the stitch, the glance, the join | 5.2 | |
| alerts | 2.3 | |
| the collector | 2.0 | |

## Not done
- **A sleeper still costs about 8 µs a second,** and is in every snapshot. Half of that is because each picture lists every track, with an ellipse that grows each second.
  For 0.10, both halves must go: steps that share their sleepers, and pictures whose digest and bytes are made of parts that stand still.
- **`ocean` is not carried.** A sixth of it takes 2.5 to 3 cores. The slow feed's ships sleep, but 77% of the strands are awake: those in the harbours, which radars see. The rules are 42% of that cost, drawing and the collector 12% each.
  A sleeper that is under way has no portrait.
