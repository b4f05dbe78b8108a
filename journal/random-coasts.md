# Random coasts

`coastpic score --scenario random --seeds N --terse` draws a whole coast from each seed. A coast *misses* if any revision has an ANEES over 1,
under 98.5% inside, or a gross error. It is counted as faulty if a fault was drawn, even one that no site could take.

| seeds | when | honest coasts that miss | faulty coasts that miss |
| --- | --- | --- | --- |
| 1 to 120 | before the later fixes of T-8 and T-17, which were traced on them | 9 of 40, at worst 2.2 | 26 of 80, at worst 1,752 |
| 64 of those from 1001 | with all of T-8, but before T-17 and the last changes to the slip; nothing was tuned on them | 6 of 25, at worst 7.6 | 16 of 39, at worst 76 |

The aim was 500 coasts, with no honest one missing. The machine was too busy for more, and the largest coasts are the ones that did not finish.

**Honest coasts.** `random-honest` draws the same coasts without their faults. Those of the table missed because a long ship was allowed only a usual length
([T-8](bugs/T-8-long-ships-taken-for-points.md)). That was mended on about 690 honest coasts from seeds 1 to 4000. Before it, 43 of the smallest 189 missed.

Seeds 20001 to 21500 were then run once, at 4d48376, and nothing was tuned on them. They hold 497 honest coasts, which ran smallest first; the largest 83 did not finish.
**9 of the other 414 miss.** None has an ANEES over 0.9.

| seed | least share inside | the vessel that is most often outside |
| --- | --- | --- |
| 21047 | 93.8% of 16 samples in between; else 98.6% | one end of a ship of 325 m, which two radars both hold |
| 21370 | 97.2% | a second track of a ship of 107 m, on a coast of six vessels |
| 20649 | 97.5% | one end of a ship of 317 m, after the broadcasting ships had seemed to be points |
| 21404 | 97.5% | a still ship that states the wrong length |
| 20072, 21282 | 98.0% | dark ships of 143 and 60 m that three radars see, before any hull has shown |
| 20551 | 98.1% | a craft at 38 knots that one late radar trails |
| 20152 | 98.4% | in between only; not traced |
| 20065 | 99.9%, with 7 gross errors in the final | a lost craft's track, which a loop carries on ([T-31](bugs/T-31-lost-craft-kept-by-clutter.md)) |

**After the odds of hulls.** Of those nine, only 21404 still misses. Two more sweeps ran smallest first, and their largest coasts did not finish.

| seeds | finished | missed | what came of them |
| --- | --- | --- | --- |
| 30001 to 30500 | 450 | 2 | both were mended: a second feed that cannot show a hull (30312), and a relay's copy of a fix (30396) |
| 31001 to 31500 | 406 | 6 | on three, two radars ruled hulls out too soon (31066, 31273, 31446), which was then mended. No sweep has followed that change |

Three of those remain. On 31109 a misdescribed ship's broadcast lies on a neighbour's echoes, with an ANEES of 2.4. On 31215 a lone radar holds a ship's near end, with 98.3% inside.
31074 has one gross error, which was not traced. Of 515 small coasts of hulls on which the changes were tuned, 21 missed before; 18, 1148, 2486, 3777 and 3954 still do, with 97.8 to 98.4% inside.

**The crowded coasts.** Those sweeps ran smallest first, and so hid that crowded coasts with few sites missed most: see [T-42](bugs/T-42-crowd-rules-hulls-out.md) and [T-43](bugs/T-43-sources-of-different-vessels.md).
A coast's size is here its sites times its vessels. All these are of `random-honest`.

| program | coasts | missed |
| --- | --- | --- |
| 06d0ced6; used for tracing | 1,771 of a size under 1,500, from seed 10000 | 6 |
| the same | 194 of a size from 1,500 to 8,000, with 250 vessels or more | 7 |
| part of the way; used for tracing | 250 crowded ones from seed 14000, and 159 of a size under 40,000 from seed 17000 | 3, which were then mended |
| 34461202; nothing was tuned on them | all 1,334 of a size under 15,000 from seeds 18000 to 19499, and the first 53 of the 166 larger ones | **1** |

That one is 18582, with 3 gross errors among 2,966 vessels: a radar's lost track of a turning craft. Of the coasts that were traced, 2486, 3954, 12357 and 31215 still miss for T-8, and 10367 for T-43. 18582 and 11676 were mended later.
So does 10294, with 98.4% inside: among 11 vessels, one honest fix stays just outside its own ellipse for a quarter of a minute, and no radar is sharp enough to tell.

**Five misses among seeds from 50001** were traced afterwards.

| seed | what happens | could a tracker do better? |
| --- | --- | --- |
| 50146 | one gross error: a radar's lost track of a slow boat runs off at about 35 m/s, and is shown with an existence of 0.6 | yes. [T-43](bugs/T-43-sources-of-different-vessels.md) now widens it, and 18582's too |
| 50171 | one gross error: a camera's bearing has the most weight in a track that lies on two other vessels' echoes | yes. T-43 now widens it, and 11676's too |
| 50277 | 98.4% inside, among six vessels: most radars hold one end of a dark ship | only with wider ellipses for all such ships ([T-8](bugs/T-8-long-ships-taken-for-points.md)) |
| 50227 | an ANEES of 2.1 with velocity, from one track of 15 s that a lone radar starts too slow | not from these reports: the oracle reads about 3 |
| 50198 | an ANEES of 1.26 with velocity, from 6 samples of a radar's new track, whose velocity is about 5 m/s out | no: the oracle reads 3.2, and so few samples are no average |

**Faulty coasts.** After [T-17](bugs/T-17-misaligned-radar-on-a-quiet-coast.md) and [T-3](bugs/T-3-misaligned-radar-in-a-loop.md) were mended, we ran 280 faulty coasts with seeds from 20001, on which nothing had been tuned.
They are the smaller ones: their sites times their vessels are under 6,000. **28 missed,** and none of those misses with its faults taken out. The fix of [T-26](bugs/T-26-lone-radar-whose-tracks-jump.md) came after, from one of them.

| cause | coasts | worst ANEES | could a tracker tell? |
| --- | --- | --- | --- |
| an offset from the first second, on a site that never shares a vessel | 14 | 20 (20263) | no: an honest site and vessels elsewhere give the same reports |
| the same, until the first shared vessel comes, or with a hung site for its only witness | 2 | 7.3 (20291) | not before then. On 20291 the finals cover it from about second 36; 20038 was not traced |
| an offset that begins during the run, on a site that shares no vessel | 2 | 3.2 (20163) | yes, from the jump |
| a tracker that has hung from the start | 3 | 153 (20436) | probably |
| a clock that is a few sigmas off, on one to four shared vessels | 4 | 9.0 (20412) | in part |
| a small loop that multiplies, or a lone camera that understates | 3 | 2.3 (20229) | in part |

The last four rows are [T-27](bugs/T-27-faults-with-few-witnesses.md).

**After the fixes of T-25 and T-27.** 420 faulty coasts from seeds 30001 to 31000, whose sites times their vessels are under 1,500, were used for tracing. 36 missed before, and 27 after.
98 small honest ones from the same seeds have 0.8% more area, and the same error. One more of them misses: 30396, with 98.0% of its finals inside where it had 98.7%. Relays' nameless copies of a long ship's fix make a second track there, at its antenna, which the first fix of T-25 had widened by chance.

Then 388 faulty coasts of that size from seeds 31001 to 32000 were run once, at dd5b2ec, and nothing was tuned on them. **31 missed.**

| cause | coasts | worst ANEES | could a tracker tell? |
| --- | --- | --- | --- |
| an offset from the first second, on a site that shares no vessel while it lasts | 22 | 63 (31079) | no |
| the only two radars, which relay each other, are both out | 1 | 4.6 (31233) | not what they have in common |
| the coast misses with its faults taken out too (31109, 31193, 31885) | 3 | 2.9 | see [T-8](bugs/T-8-long-ships-taken-for-points.md) |
| a relay passes on a hung site's track of a vessel at rest, which then creeps away | 1 | 1.8 (31218) | yes, and it was [mended afterwards](bugs/T-27-faults-with-few-witnesses.md) |
| two faults at once (31090, 31301, 31924), or a hung witness of a long ship (31736) | 4 | 1.02, with 96.6% inside or more | probably; they were not traced to the end |

The last sweep, at f819e5e, was of 282 such coasts from seeds 32001 to 32700. **26 missed:** 14 by an offset from the first second on a site that shares no vessel, at worst 89, and 12 otherwise. Those 12 were not traced to the end.

| what is wrong | seeds | worst ANEES |
| --- | --- | --- |
| a receiver understates three to five times, on a quiet coast | 32316, 32566, 32044 | 1.75 |
| a radar is out of line, and its witnesses are few or hung | 32135, 32050, 32682, 32287, 32076, 32282 | 3.4, and up to 8 gross errors |
| a clock is off beside one other site, on hundreds of vessels | 32198, 32260, 32531 | 1.7 |

Ten of them missed before the fixes of T-25 and T-27 too. 32198 and 32682 did not, nor at dd5b2ec.

**After [T-40](bugs/T-40-hung-tracker-misleads.md) and [T-41](bugs/T-41-sound-site-moved-for-a-wrong-one.md).** They were traced on seeds 33001 to 38000. Most misses there were again of a site that shares no vessel, so the next sweep took only coasts of 2 to 8 sites on at most 45 km, whose sites times their vessels are at most 2,500.
Seeds 40001 to 42000 hold 236 such faulty coasts, on which nothing was tuned. **7 missed,** where 8 did at 06d0ced. Each of the seven drew two faults. The worst, 40232, is a lone radar among dark vessels and reads 7.8; the rest read 2.4 or less.
230 small honest coasts from seeds 38001 to 38500 had the same area as before, and the same one miss.

**A later sweep** was of seeds 50001 to 50500, at 45ea5e4, of every size. Nothing had been tuned on them.
**Of the 500 honest coasts, 5 missed:** 50146 and 50171 by one gross error each, 50277 with 98.4% inside, and 50198 and 50227, of four and three vessels, with ANEES of 1.3 and 2.1. The first two were then [mended](bugs/T-43-sources-of-different-vessels.md).
With their faults, which 315 of them have, **13 of those missed.** The worst are lone radars with an offset: 50240 (ANEES 16, with 28% inside), 50051 (5.4) and 50193 (2.9).
They were then traced. The simulator's own record of which vessel fed each report said which vessels each wrong site shared with another working sensor.

| seeds | what is wrong | could a tracker tell? |
| --- | --- | --- |
| 50051, 50166, 50193, 50240, 50317, 50336, 50346, 50397, 50423 | A bearing, range or clock is off from the first second, and the site shares no vessel while that lasts. Where the offset ends or changes, the jump is covered. | no: an honest site, and vessels that lie elsewhere, give the same reports |
| 50453 | Relays fuse a hung receiver's tracks with others, which gives 37 gross errors. | yes, and [T-47](bugs/T-47-blends-of-hung-tracks.md) mends it |
| 50463 | The only receiver has always claimed 2.4 m for fixes of 4 m, and the radars claim 15 to 20 m. 98.4% are inside. | no: give it a `min_sigma_m` |
| 50392 | Two sites on one radar are 0.26° out, about 50 m, and share three vessels with vaguer sensors. 97.6% are inside. | hardly: that is under three sigmas |
| 50198 | It missed with no fault too; see above. | no |

The last three now keep the promise, by the margin for quiet coasts.

Seeds 71001 to 71700 hold 321 faulty coasts whose sites times their vessels are at most 2,500. **23 missed** at 46b7790, and 21 after the fixes of T-29, T-44 and T-47, with 3% more area.

| seeds | what is wrong | could a tracker tell? |
| --- | --- | --- |
| 14 of them | an offset on a site that shares no vessel | no |
| 71404, 71623 | the same, since the scans of a clock that is over 4 s fast are not heard | no |
| 71552 | Two of three sites have clocks that are 3.3 s slow. | no: the third being fast gives the same reports |
| 71302, 71354 | The only receivers have always hung. | yes, and T-47 mends them |
| 71083, 71096 | A radar is out of line from its first scan, and has gross errors in its first seconds. | not at once |
| 71058, 71324 | A loop that multiplies loses a weaving craft, or trails a turn just after it is mended. | probably; see [T-27](bugs/T-27-faults-with-few-witnesses.md) |

**The next sweep** was of seeds 60001 to 60500 of `random-honest`, at 46b7790, of every size. **2 of the 500 missed,** both with at most five vessels. A third, 60473, had one gross error in a revision in between.

| seed | what happened | now |
| --- | --- | --- |
| 60286 | an ANEES of 1.07 with velocity: loops hand on a weaving craft's lost track | mended ([T-8](bugs/T-8-long-ships-taken-for-points.md)) |
| 60323 | 98.1% inside: a weaving craft turns while its reports are 7 s on their way | mended (T-8) |
| 60473 | a radar's track has passed to another ship | open ([T-43](bugs/T-43-sources-of-different-vessels.md)) |

**The margin for quiet coasts** was tuned on those, on the 3,860 honest coasts of a size under 250 from seeds 60501 to 72000, of which 18 missed at 46b7790, and on 7,000 of a size under 130 from seed 1.
It also mends 2486, 3954, 10294, 10367, 12357, 31215, 50198, 50227 and 50277, though what is said above of their reports still holds.

Two sweeps followed, at 30a94a3. Nothing was tuned on them.

| honest coasts | finished | missed |
| --- | --- | --- |
| seeds 72001 to 72500, of every size, in order of seed | 482; the rest ran out of time | **0** |
| those of a size under 250 from seeds 72501 to 79999 | all 2,543 | **3**, which miss by more at 46b7790 |

| seed | what happens |
| --- | --- |
| 73689 | 96.5% inside: an echo of a ship of 202 m has the most weight in its neighbour's track, 70 m from the ship's centre |
| 73855 | an ANEES of 1.2: for a few seconds a ship of 393 m is shown sharply at its antenna, 100 m from its centre. It seems that hulls are ruled out for that time; this was not traced to the end |
| 78986 | 97.9% inside: ten loops hand on several lost tracks of one weaving craft |

## The last sweep

At c2bebd6, 499 of the honest coasts of seeds 80001 to 80500 were scored, of every size. Seed 80234 had not finished. Two miss, and neither is traced. Both have about 1,900 vessels, most of them dark, on 44 km.
Seed 80153 has one gross error in its finals and two in between, and seed 80235 has one in its finals. They are listed under [T-43](bugs/T-43-sources-of-different-vessels.md), which they resemble.
