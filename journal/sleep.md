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
- One that lies still and has one source is drawn every 16 s, into a **portrait**. The pictures between carry that on by the same process noise. Its bound grows by the most that it can, which is 3% more than it needs.
  The memory stores it, since it rests on what was known when it was drawn. Each step draws a sixteenth of them anew, and at least one of each site's. If those have come out wider, so are all of that site's.
  A list of what could outdate a portrait came first, and the twin test soon found something that it lacked.
- A new vessel sleeps from its first report, and wakes once when it comes of age. That took the first 40 s of 30,000 anchored ships from 76 to 42 µs a report.
- A site that is in doubt wakes its sleepers only if it has hung. Otherwise each return of a feed woke the whole ocean for 20 s.
- No step sorts all ids any more, or makes a listing of each vessel.

| option | why not |
| --- | --- |
| take sleepers out of the memory, into a store that steps share | It would save the step's passes, about a quarter of what is left. But a dozen rules look vessels up, in both memories, and each that was missed would hide one |
| hold a track constant, and keep its bytes | Its ellipse would have to be that of the last second. And a copy of a track that carries its bytes can be changed without them |
| interpolate between two drawings | A predicted covariance is not convex in time, so that can fall below the floor |
| portraits for two sources or more | The intersection of predictions is wider than the prediction of an intersection |

**A wrong guess.** The first sleepers were far too wide. A vessel's mean velocity moved only when the rules saw it, so one fix with some noise looked like weaving for minutes.
The mean now makes up for the seconds of a rest, and a vessel that seems to weave does not sleep.

**What it costs.** A radar that is added to the coast counts against a sleeper that it does not see only after the sleeper's next report.
