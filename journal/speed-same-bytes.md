# The same bytes, for less

**Problem.** Three rounds of fixes and no speed work had taken the core from 7,700 ns a report to 14,300 on `coast`, and three nodes from 5.7 cores to 8.9. The aim is a third of that.
This page has the first step: all that changes no picture.

## The core

A profile showed work that was done for each source and needed doing once a step, and strands that were copied to be read.
The gains below were measured one by one on 4f62cb78, before that commit's wrong answers were mended, on one core of a busy 2.1 GHz Xeon. Differences under 5% of a total are noise.

| change | own gain on `coast`, ns a report |
| --- | --- |
| each site's traits once a step | 1,280 |
| a cheaper search among neighbours' velocities | 520 |
| drawing: estimate each source once; copy no strands; leave out what cannot change a track | 390; 200; 200 |
| give up early on a shadow | 350 |
| stitch with less copying | 350 |
| `Settle` notes what later stages ask | 330 |
| fetch less memory for each vessel; allowances once a step | 230; 130 |
| alerts: a map and a radix sort; a parallel sieve | 130; 50 |
| run the codec only over figures that are not finite; `strandsOf` | 110; 75 |
| reuse the solver's consensus; prefetch ids | 50; 0 (with hulls: 350; 150) |

| stage, on 4f62cb78 | before | after | floor, with vectors |
| --- | --- | --- | --- |
| stitch | 1,780 | 1,420 | 100 |
| predict | 680 | 560 | 16 |
| copies, follow | 2,120 | 890 | 8 |
| settle, screen; solve | 510; 430 | 500; 390 | 8; 30 |
| other rules | 2,610 | 1,900 | 22 |
| audit | 410 | 410 | 5 |
| drawing | 4,420 | 2,370 | 46 |
| alerts | 770 | 510 | 8 |
| `Apply`, sealing | 520 | 520 | |
| **all** | **14,300** | **9,500** | 250 |

**No gain:** another index in `nearby`, and a consensus without sorting. A profile-guided build gave 2.5%. The profile is now flat, so the rest must come from running the rules on fewer vessels.

**On the mended tracker.** The changes were carried over the fixes. One early exit had to learn of a new clock (`darkMovedMs`), or hung radars would have been judged otherwise.
The digests of pictures, alerts, audits and snapshots are equal before and after on twelve small scenarios of 95 s, and those of pictures and alerts on `coast`, `coast+hulls` and `fleet`.
`coastpic bench core` prints that digest.

## The node

These gains were measured on 4f62cb78 too, mostly between two nodes of one run.

| change | own gain, in thousandths of a core |
| --- | --- |
| wait for a picture that is being made | consoles' changes of node: 1,232 to 0 |
| write a snapshot in one buffer, with plain loops | 58 to 39 |
| size its compressed buffer; unpack only the spare's part | 80 to 67 |
| hold cuts for 1 s | 144 MiB |
| let the scrub rest | 53 to 26 |
| write the ledger's file from admission's work | 15 to 2 |
| end polling pauses on one grid | idle: 71 to 63 |
| park the ledger's old seconds on disk | 153 MiB. An old repeat reads the disk |

**No gain worth having:** varints without branches (2%), timer slack, S2 for checkpoints (four times as fast, 15% larger), and batching scans on idle nodes (7 ms more for each acknowledgement).

## Together, beside 4f62cb78

`coastpic bench --scenario coast --seed 7311 --seconds 75 --warm-up 15 --cores-per-node 4 --score`, three runs each in turn, on an idle EPYC. bdc2ce84 has the fixes of the wrong answers too, so this is their cost and these savings together.

| each run | 4f62cb78 | bdc2ce84 | ratio of medians | target |
| --- | --- | --- | --- | --- |
| cores, all three nodes | 8.72; 7.92; 8.04 | 6.91; 6.52; 6.86 | 0.85 | 0.30 |
| cores, the busiest | 3.07; 2.66; 2.72 | 2.33; 2.25; 2.41 | 0.86 | 0.36 |
| the largest node, MiB | 3,498; 3,465; 3,375 | 2,931; 3,162; 2,169 | 0.85 | 0.40 |
| picture, median, ms | 452; 414; 419 | 349; 342; 349 | 0.83 | |
| picture, p99, ms | 2,722; 595; 575 | 474; 480; 479 | 0.81 | 0.40 |
| dark error in the strait, over the oracle's | 0.791 in each | 0.789; 0.791; 0.793 | | 0.75 |

No picture was missed. Revision 0 has an ANEES of 0.36 in all six, with 99.96% inside, and 0.06 to 0.07% of vessels missed. All six miss the limit of 1.2 on the dark area in the strait, at 1.22 to 1.23.
The core alone, in one run each on a busy machine, went from 19,440 ns a report to 13,860 on `coast`, from 36,370 to 27,310 with hulls, and from 24,810 to 18,540 on `fleet`. That is before and after these changes, both on the mended tracker.

## Not taken: fewer bookmarks, and collecting between steps

Three more changes were to follow: save bookmarks only while a replica needs one (86 thousandths of a core), collect in the lull between two steps, and give the collector more room only for lasting lateness. They are on the branch `node-lulls`.
They first had to be no worse after outages. Three runs each, in turn, on an EPYC with nothing else on it:

    CORES_PER_NODE=4 OUTAGES="25:20:n1,n2,n3 70:20:n1,n2" make/outages out/o

| | without | with |
| --- | --- | --- |
| pictures missed, of 70,000 (the outages alone cost about 23,000) | 31,600; 29,600; 29,600 | 65,200; 66,400; 66,550 |
| the last late picture, seconds after the last outage (of 100) | 93; 21; 98 | 100; 100; 100 |
| the largest node, MiB | 4,962; 3,693; 4,561 | 4,364; 4,403; 4,435 |
| seconds that the machine's cores waited for its host | 1; 18; 4 | 285; 503; 313 |

With them pictures never returned. The host held the cores back far more in just those runs, which we cannot explain, so the three may not be all to blame. We did not try them singly.
With them, too, a stranger's flood grew a node by 284 MiB, where its test allows 256.
**Even without them two runs of three fail `make outages`.** 4f62cb78 was not run so.

## Next

`trial-rest` has the prototype in which settled vessels rest, and `trial-node` the recorder, both on 4f62cb78.
`transport` replaces NATS, and is whole but for its floods and a review. It waits since the full CI has not run on it.
