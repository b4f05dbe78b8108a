# Hulls, the ocean and the crowd: a flat profile

**Problem.** Three loads miss their targets. `coast+hulls` and `fleet` take 0.70 to 0.83 of 4f62cb78's processor time, a sixth of `ocean` takes 2.5 to 3 cores, and much of a step of `crowd` is serial.

**Outcome.** The crowd's serial work is down by two fifths, and one wrong belief about hulls is mended. Processor time is down by only 0 to 5%. **All the targets are still missed, and the ocean is not carried.**

## Method
`bench core` with huge pages, as a node has them, on seed 5. The programs are a0219bc3, and that with these changes alone. They ran at the same time on a Xeon of 32 cores at a load of 80 to 200, three times.
No idle machine was free. So times are about twice an idle one's, and differences under 2% are noise. Every pair had equal digests.

| ns a report | seconds | a0219bc3 | with the changes | ratio |
| --- | --- | --- | --- | --- |
| `fifty+hulls` | 30 to 64 | 24,310; 21,539; 23,541 | 23,525; 20,818; 22,046 | 0.96 |
| a sixth of `ocean`, in three sectors | 56 to 88 | 254,831; 226,651; 245,354 | 241,363; 216,563; 231,881 | 0.95 |
| `crowd` | 30 to 43 | 16,118; 16,241; 17,062 | 16,257; 16,029; 16,902 | 1.00 |
| `fleet` | 30 to 90 | 18,703; 14,092; 13,714 | 18,638; 16,869; 16,172 | 1.11 |
| `fleet`, twelve times, with the programs sharing one core | 30 to 90 | 19,804 | 19,675 | 0.99 |

A run of `fleet` lasts two seconds, and takes the luck of its core. **To pin the programs to one core, at the same time, is the better method:** on `fifty+hulls` two such runs then agreed within 1%.

**The crowd's live step,** in ms of processor time, in five stretches of eight seconds, once. Each parallel range was timed on one thread, and dealt out to eight.

| | a0219bc3 | with the changes |
| --- | --- | --- |
| serial | 177; 228; 239; 216; 135 | 116; 160; 133; 114; 84 |
| the parallel passes, as if on eight cores | 115; 149; 157; 147; 92 | 115; 155; 164; 155; 98 |

## Each change's gain
Single changes are smaller than the noise, so they were timed in five sets. Each figure is the ratio to a0219bc3 with all the sets so far.

| set | `fifty+hulls` | a twentieth of `ocean`, seconds 10 to 80 | in the profiles |
| --- | --- | --- | --- |
| `nearby` begins a search from a table; strands are fetched before their histories | 0.98 | 0.98 | `outcomeOf` with hulls: 4.3% to 2.6% |
| open tables for seven maps (`lookup`); some twenty passes on all the cores (`where`, `eachOf`); a source's own terms once | 0.98 | 0.98 | this is the gain in serial work. `followHomes` with hulls: 2.9% to 1.2% |
| `Exp` without `Ldexp`; a returner weighed once; no search for the original of a broadcast with no namesake; cheap tests first; one root for two hulls' gap | 0.96 | 0.96 | the search for originals had been 2 to 3% of the start |
| each vessel fetched ahead of each stage | 0.99 | 0.96 | **taken back.** It gained 4% when one process ran each step both ways, in turn |
| the watch and the border fetch ahead; lapses ask a small set first; a pass's condition is found in parallel; landmarks only for a survey | 0.96 | 0.96 | in three sectors: the watch 7.0% to 6.1%, naming 2.0% to 1.5% |

The first table includes the set that was taken back.

**What is left** has no peak. In the ocean drawing is 14%, association 10%, the collector 7%, the watch 6%, waking and the stitch 5% each, and no other stage over 4%.
Two more changes would keep the bytes, and were estimated at 1.5% each: to keep a row's options between turns, and to share sums between the consensuses that leave one site out.

## Why the harbours are awake
Shares of the strands of the twentieth, in the live memory, from second 64 to 95. The first column lifts the ban on the rest of hulls. In the second no hulls are believed in.

| reason | among hulls | among points |
| --- | --- | --- |
| widened as a possible end or part, or towards one | 30% | 4% |
| a gap between its fix and its echo is being followed | 7% | 10% |
| it would rest in rounds, but has too few feeds | 5% | 10% |
| a strand is astray | 7% | 11% |
| young, or its bond is | 5% | 8% |
| due for a review, which with few feeds comes every 3 s | 5% | 7% |
| passive | 9% | 11% |
| **in the excerpt, of both memories, about then** | **79%** | **76%** |

The wrong guess was that the ban keeps them awake. With it they are 79% too. Ships that only broadcast are an eighth of the strands, and come of age in the first two minutes.

**Not kept: rounds for moored hulls,** whatever their ends, gaps and feeds ([its patch](attempts/hulls-moored.patch)). The excerpt stayed at 79%, and the profile showed 2% less. It was not worth a scoreboard.
Each vessel under way brings in all that lie within 200 or 300 m, and a passive vessel is still predicted, settled and copied.

By the profile, about 45% of the ocean's cost is outside the rules, and no rest would touch it. So the ocean needs both that halved, and rules whose cost follows the reports: a harbour's vessel has news in about one second of three.

## A proof of hulls that stood too long
The ocean's ships are points. But in its first two seconds 18 looks "proved" hulls, most likely since the echoes were of neighbours. That proof fades over many minutes, so it stood against 600 later looks that showed none.
It now ends once 100 looks, which is some 30 long ships, have no excess (`proofNow`). It had been made in one of the sixth's three sectors too.

| the twentieth, seed 5, revision 0 | before | after |
| --- | --- | --- |
| area over the oracle's | 8.4 | 1.37 |
| error over the oracle's | 0.96 | 0.93 |
| ANEES; inside the ellipse | 0.13; 99.97% | 0.42; 99.78% |
| missed | 0.82% | 0.79% |
| processor time, by the profile | | 4% less |

The scoreboard holds. With real hulls, three recordings of that sea keep their digests.
**Not mended:** a fiftieth of the ocean scores just as before, with areas of 1.4 to 5.6 in revision 0 on seeds 5 to 8. Why they are so wide was not looked into.
