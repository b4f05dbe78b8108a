# The tracker's state on the coast: a quarter less garbage, and why not flat arrays

**Problem.** A node that computes the coast allocated 450 MB a second and kept 1,000 MiB alive. The collector and the allocator took 18% of its time, the stitch 15% and drawing 12%. The target was 650 MiB alive.

**Outcome.** The core's garbage fell from 2,470 bytes a report to 1,970. **The target is missed:** the parts below fell by about 80 MB. Drawing costs what it did.
All figures are from a very busy Xeon, on which times of under 10% are noise. So these are bytes, from heap profiles of one real node, before and after.

| MB | alive, before | after | allocated each second, before | after |
| --- | --- | --- | --- | --- |
| histories | 224 | 165 to 194 | 82 | 45 |
| strands | 121 | 127 to 134 | 48 | 46 |
| unpacked readings | 97 | 105 | 38 | 40 |
| the rules' sources | 103 | 45 | | |
| the excerpt's strands and the rules' vessels, which are now kept | | up to 75 | 31 | about 6 |

## Each change
| change | its own gain | same digests |
| --- | --- | --- |
| Sample a site that blends tracks, with four times the usual sample. Such sites hold 60% of the strands, and none of theirs was ever taken lightly | the histories above. On two straits of 1,000 vessels with a faint loop, the ANEES and the share inside are the same, and the dark error moves by under 1% | no |
| Keep one of each large scratch space, for both memories. `sync.Pool` lost them, and a channel of two kept a second scene that was seldom needed | the last two rows | yes |
| List vessels as they are drawn; merge the ids that changed into the last list; sort places in three passes, for ten | 10 MB a second. It matters on [the ocean](sleep.md) | yes |
| A final shares an append-only list of the broadcasts' pasts | an overloaded node of the ocean kept 522 MB of copies | yes |
| Copy a track once into its region, or not at all; size a large picture from its first thousand tracks | 1.9 s of 21.6 on 100,000 anchored ships, for the last | yes |

## What failed
- **Four times the usual sample was too few** for `wrong-relay-mild`, whose sites are smaller: a fifth more samples fell outside their ellipses. It is now eight times. The figures above are of four, so some of that gain has gone.
- **Histories in blocks of 256,** for the strands that each step will copy again. One that lasts after all has to be copied out, or it keeps its block alive. On `fifty` the allocator's time was the same (0.55 s against 0.58), and garbage rose by 1%. Dropped.
- **Prefetching and plainer loops in the codec** showed no gain on `fifty` (0.54 s against 0.55), whose memory fits the cache. They were not measured on the coast. Coding is 40% of a snapshot's cost there, and compression 30%.

## What stands in the way
**A memory is never changed, and nothing knows when it is last read.** A step is drawn while the next runs, a revision is drawn only if somebody asks, a snapshot is written for a second or more, and a panic or a division goes back to an earlier one.
So a node holds about five sets of strands, at some 75 MB each with their histories, readings and vessels, where two would do. State in place needs an owner for each of those lifetimes. That is a redesign of the sector's cuts, and was not begun.

What is left is flat. Of the core's 30 s for 32 s of the coast, the stitch takes 5.7 and drawing 5.8, and no function but prefetching (1.1), the collector's scan (0.6) and clearing (0.6) has over 0.45 s of its own.
The histories that are still copied are mostly those of vessels that are awake, so they follow [rest](rest.md).
