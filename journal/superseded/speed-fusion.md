**Superseded** by [the rebuilt tracker](../tracker.md). The last commit with this mechanism is 85ac058.

# Making the fusion faster

`coastpic fuse` took 171,000 to 208,000 reports a core-second, against a target of 300,000, and we had put that down to memory. The
profile was flat, so there was no one thing to mend.

The machine was shared, and one program ran at 175,000 or 221,000 from one minute to the next. So old and new always ran **at the same moment**, on
three cores each, and only their ratio is given here. They multiply to 1.6, **and a quiet machine did not bear that out.**

| change | ratio to the row above |
| --- | --- |
| a site's batches merged on a small list; workspaces shared by size; the state decoded in one piece; fewer steps for the weights; sure links reviewed a quarter as often; pictures encoded once | 1.11, although checking identities across regions had meanwhile added 3% |
| `Vector` a struct and not an array; that check skipped for a scan that nobody has seen | 1.22 |
| one buffer for routing; tracks remembered in order of place | 1.06 |
| a report holds a number for its particulars, and not a pointer | 1.12 |

On an idle machine of another make, `76388d2` and `3849910` ran in turn, on three seeds and two sets of four threads:

| | thousands of reports per core-second | median |
| --- | --- | --- |
| before | 180, 210, 171, 185, 184, 180 | 182 |
| after | 218, 192, 239, 244, 210, 214 | 216 |

So the gain is **about 1.2,** and in one pair of six the new code was the slower. Our pairs always gave the new program the same three cores, which may have had quieter neighbours; and those
recordings were shorter at first, and written to memory. Take the first table as the order of the changes' worth, and no more. The target of 300,000 was still missed; [speed-offline.md](../speed-offline.md) goes on from here.

**It was not only memory.** Go never keeps an array in registers. Each `[4]float64` was written as four numbers and read back as two pairs, which stalls the
processor every time, and the cost was spread over every function that touched one. We take that to be why the profile was flat.

## Work that was not needed
Seeds 1 and 2 of `strait`, revision 0:

| | area ÷ oracle's | dark RMSE ÷ oracle's | doubled, % |
| --- | --- | --- | --- |
| nine evaluations of the weights, every link reviewed each third second | 1.14, 1.13 | 0.80, 0.83 | 0.42, 0.20 |
| four evaluations, the first step long | 1.17, 1.15 | 0.79, 0.83 | 0.41, 0.20 |
| links with half the greatest evidence reviewed each twelfth second | 1.14, 1.13 | 0.80, 0.83 | 0.42, 0.21 |
| links with a quarter of it, each twenty-fourth (dropped: `bay`'s doubles went from 0.04 to 0.09%) | 1.14, 1.13 | 0.80, 0.83 | 0.43, 0.21 |

The search now stops after four evaluations unless it is still gaining 4% a step.

**Dropped: auditing a site with a clean record on 20 samples a second, not 48.** It would have saved about 4%. But loops that start in mid-run were caught later:
the coverage of `wrong-relay-spells` fell from 99.79% to 99.52% on one seed, and `wrong-all+dark` went under its limit of 98%.

## Memory
- The record of accepted reports keeps its keys as differences: about 6 bytes a report, from 12.
- The peak came at the very end of a recording, where some twenty seconds of pictures wait to learn whether a later scan will come. They now wait in binary.
- Sharing workspaces among all regions had failed before, since each grew to the size of the strait. Shared *by size* they do not.

135 s of the full coast on four threads peaked at 1,100 MiB before the last two of these, and at 910 to 930 MiB after.
