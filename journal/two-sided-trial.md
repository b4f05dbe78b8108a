# A trial that can fail from both sides

**The problem.** Each short run had to be consistent by itself, and nothing limited width among hulls or on random coasts. Errors last for minutes, so the oracle itself
misses 13% of honest coasts. Each of our misses was answered with a margin. At c3c00e42 no honest coast missed, the ellipses had nine times the oracle's area, and 2.5% of the vessels were missing.
No scenario had a crowd that moves alike, so nobody saw the audit melt one.

**The decision.** `coastpic score sweep` pools coasts by kind, and limits width, misses and doubles as well as overconfidence. [The guide](../internal/trial/score/README.md#the-sweep) has the limits.
Every limit of the named scenarios stays as it was, and they gain limits on the ellipse without its extent.

## What it shows of c3c00e42
`score sweep --from 900001 --most 1500 --named ""`: 500 honest and 200 faulty small coasts, in the worst revision. This was before the second step of the matching, below.

| honest coasts | count | miss alone; the oracle | ANEES | area | missed | doubled | sites accused |
| --- | --- | --- | --- | --- | --- | --- | --- |
| all | 500 | 0; 13.4% | 0.21 | 9.1 | 2.5% | 4.0% | 3.8% |
| points, no loop, many | 68 | 0; 2.9% | 0.27 | 5.6 | 0.9% | 0.2% | 2.0% |
| hulls, no loop, many | 76 | 0; 7.9% | 0.16 | 16.3 | 4.9% | 6.5% | 10.0% |
| with a fleet | 49 | 0; 10.2% | 0.14 | 14.5 | **9.2%** | 2.9% | 9.6% |
| with a convoy | 65 | 0; 9.2% | 0.22 | 9.7 | 0.9% | 5.3% | 4.9% |
| with an anchorage | 57 | 0; 8.8% | 0.26 | 6.6 | 0.6% | 2.6% | 5.5% |
| with rings of relays | 59 | 0; 17.0% | 0.13 | **15.7** | 0.7% | 7.6% | 1.8% |
| with no sizes | 72 | 0; 6.9% | 0.32 | 6.5 | 1.3% | 3.5% | 4.4% |

Of the faulty coasts 23 miss, and 20 of those are among the 32 with a displaced receiver: ANEES 37, with 56% inside. The old trial had no such fault.
False tracks are 19% of the honest coasts' vessel-seconds, and outnumber the vessels on some kinds of quiet coast. They are held only to a baseline.

**The first fleet was too easy.** On `fleet` (two seeds) and `fleet-large` (one), whose boats are 55 to 110 m apart, c3c00e42 misses or doubles only 1.8% of the dark boats, and passes.
So `fleet-tight` joined the sweep. These are that share in revision 0, on seeds 1 to 3. What the best tracker could reach on them is not known.

| 250 boats | c3c00e42 | with the audit's first rules for crowds (201584f4) |
| --- | --- | --- |
| `fleet-tight`: 55 to 80 m apart | 7, 60, 82% | 6, 40, 25% |
| with `+makes` | 58, 66, 73% | 37, 53, 44% |
| with `+makes`, 80 to 110 m apart | 6, 19, 49% | 7, 13, 10% |
| with a ring and a shared feed | 13, 54, 76% | 11, 39, 34% |
| with two radars, of 15 to 35 m in range | 68, 77, 83% | 37, 35, 35% |

On two seeds of `strait-relays`, the dark vessels' error is 0.90 of the oracle's, where bd2a8d3 has 0.85. On `strait` both have 0.79.

## Choices
| question | chosen | the other way, and why not |
| --- | --- | --- |
| where the new kinds go | `varied`, which adds a theme to `random` from a second stream | drawing them in `random` would change the coast of every seed that a test or a page names |
| how a pool is weighted | by vessel-seconds, with few and many apart | by coast, one boat would count as much as a thousand. `alone` already counts coasts |
| a faulty coast whose fault no site can take | passed over | the earlier sweeps counted it, which flatters the rate |
| a track with no `bound_m` | outside it | leaving it out would let a tracker withhold the hard ones |
| a vessel that is shown only as `part_of` another | missed where vessels are points; else counted apart, up to 2% | always apart: a tracker could then list a fleet as parts, and miss nobody |
| crossed sources, which give two good tracks to one boat | still a miss and a double, with `crossed` to say how many | matching one to one would lower the misses with no change to the picture |

**A mistake of the rings.** A merged track first took its origin from the fixed weights. A camera's track of 130 m then named one that a fix of 7 m had placed, which read as gross errors on `strait-relays`. It now goes by each one's share of the information.

**Cost.** `--quick` takes 71 s on three cores, or 1.4 s of a core for each coast. In a profile of 20 coasts, fusion took about 60% and the scorer 22%, so a faster scorer would gain little. The sweep leaves out GOSPA, whose gain was not measured alone.

## Matching mixed tracks
Gross errors on `random-honest`, summed over the three kinds of revision:

| matching | 80153 | 60473 | mixed, on 60473 |
| --- | --- | --- | --- |
| the vessel of most weight | 3 | 1 | |
| the nearest that fed it, if none has half | 0 | 1 | 0.05% |
| and a report whose newest detection is of another vessel does not count towards the half | not run | 0 | 0.19% |

**A wrong guess** was that the first step would mend both. On 60473 the far vessel has 0.51. A radar's track had left it, coasted for 500 m, and then taken two echoes of the near one, which cut its sigma from 59 m to 20 m.
The simulator counts detections, and not their information, so for two more seconds it still named the first vessel. Raising the half to 0.6 would have been a rule for one seed.
The second step, on that coast's first 80 s, moves the share missed from 3.23% to 3.21%, and the ANEES by 0.001 at most. The sweep limits mixed tracks to 0.5%, so that distance cannot come to decide much.

**The second step was taken out again.** With the later tracker, 60473 has no gross error without it. And it hid [T-61](bugs/T-61-two-cameras-cross-vessels.md): seed 10235 read an ANEES of 0.97 with it, and 1.10 without.
