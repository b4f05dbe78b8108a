# The core on the coast: blocks, lines of the cache, and what is left

**Problem.** The core took 0.43 of 4f62cb78's time on `coast`, and the target is 0.30. So three tenths of it had to go.

**Outcome.** The changes below take **3% off the whole core,** with the same digests, and halve the objects that are allocated. The bytes allocated and alive are as they were. **The target is missed.**
No stage has a part over 5% of the whole that could go, but for copying the state.

## The whole core

One thread, with huge pages and a collection each 3 s, in ns a report, with decoding. The same small program fed each version, on the busy Xeon that is described below. No idle machine was free.

| | 4f62cb78 | a0219bc3 | 516fe4f3 | ratio of medians | target |
| --- | --- | --- | --- | --- | --- |
| `coast`, seconds 56 to 72, side by side | 18,556; 18,786; 17,944 | 9,116; 8,771; 9,190 | 9,125; 7,141; 9,170 | 0.49 | 0.30 |
| `fifty+hulls`, 48 to 64 | 21,491; 24,760; 28,002 | | 18,721; 17,672; 22,153 | 0.76 | 0.45 |
| `fleet`, 30 to 90 | 20,450; 18,267; 21,117 | | 12,261; 11,008; 14,957 | 0.60 | 0.55 |

So this method gives a0219bc3 0.49 too, where [`bench core` gave 0.43](rounds.md) on another seed. Such runs cannot show a few percent. These were pinned to one core:

| | a0219bc3 | 96ed99e0, just before these changes | 516fe4f3 |
| --- | --- | --- | --- |
| `coast`, 56 to 88, the timed seconds begun together | 8,339 | 8,338 | 8,089 |
| `coast`, 56 to 72, three pairs that were not kept in step | 7,500; 8,066; 7,515 | | 7,517; 7,858; 7,567 |
| `fifty+hulls`, 48 to 64, likewise | 19,708; 18,556; 20,548 | | 18,824; 17,901; 19,075 |

In the first row the steps gained 4.3%, and drawing 2.4%. The gains below add up to about 7%, which is more: they leave out the stages that nothing changed, collect three times as often, and each is within its noise.

## How each change was measured

Both memories were saved 72 s into `coast` (seed 8101), and stepped and drawn for 16 s on one thread, with huge pages and one collection each second, as on a node. That leaves out admission, alerts and sealing.
The machine was a Xeon with a load of 60 to 120 on 32 cores, and no counters of instructions. Two builds on different cores differed by 5% or more.
**Two builds pinned to one core share its noise,** and their untouched parts then agree to about 2%. So each figure is one such pair, and those under 1% are known only from the samples of the functions that changed.

## Each stage beside its floor

Nanoseconds a report, for both memories, after these changes. The floors of the arithmetic are those counted for vectors in the first plan.

| stage | now | floor | what it is |
| --- | --- | --- | --- |
| stitch, with the first look | 1,590 | 100 | 48% of the strands carry a history on, for two fifths of this |
| waking | 240 | 20 | ten passes over the glimpses |
| the excerpt, and joining it | 280 | 0 | copies |
| the rules, on 26% of the strands | 1,560 | 90 | two fifths of those strands are only neighbours |
| drawing | 1,870 | 46 | 9 µs a track |
| the collector | 680 | 0 | with three memories alive |

The 183 MB that these allocate each second would take 190 ns a report just to clear, at the 8 GB/s that one core had.

## Each change

| change | its own gain, of those stages | what moved |
| --- | --- | --- |
| the histories of a site's sample lie in one block | 0.5% | the stitch by 3%, and sweeping by 20%. Drawing lost 3%, until a history was padded to whole lines |
| so do those of a review | 0.6% | marking by 7% |
| drawing chooses its spares a vessel early, and fetches five lines of the others' histories, for seven of all | 1.6% | drawing by 5%, with the padding |
| a glimpse has 20 bytes, and its measurements lie apart | 1.1% | waking by 12%, and listing members by half |
| a report is tested for reckoning once; families pass over sites that carry nothing | under 1% | |
| no prefetch takes a field's address, which Go checks for nil by reading through the pointer | 1.4% | |
| `ScaleAt` is inlined; the count of a vessel's ended strands stops at half | 0.9% | |
| a revision borrows its painter | none here | with every fourth revision drawn, `echo` allocates 3,280 bytes a report, for 3,890 |

`TestTheCoreKeepsItsGains` now holds the objects too. For each report they fell from 2.13 to 1.05 on `bay`, from 7.5 to 5.9 with hulls, and from 6.4 to 4.7 on `fleet`. The bytes are as they were.

One byte more in a strand made it 200 long, and so four lines of the cache in place of three. That cost 1.1%, and was noticed only by chance.

## What failed

- **A queue that spreads drawing's prefetches over its work** ([its patch](attempts/core-queue.patch)). The guess was that 170 lines in a row fill the core's buffers. Each request cost the same when they came two at a time, and the queue added 3% to drawing.
- **A strand's pointers in its first line,** so that the collector reads one of three. No gain. In a test of 244,000 such records, marking took 18 ms so, 15 with a pointer in each line, and 13 with no other fields at all.
- **The history's cold part in its first line.** Every method of an embedded field reads that line for its check of nil.
- **No checks of bounds** (`-gcflags=-B`): nothing that stood out from the noise.
- **A profile-guided build** took 6 to 7% off, and a sixth off the collector, in one run on separate cores. It is not used. It inlines across functions, so a product that a function returns could meet a sum and be fused on arm64,
  where the architecture test would not see it. And a profile goes by names, so it lapses unseen when code moves.

## Why strands carry histories, and vessels are awake

In thousandths of the strands, from second 60 to 108.

| a history goes on since | | a strand is in the excerpt since its vessel is | live | final |
| --- | --- | --- | --- | --- |
| it is in its site's sample | 170 | due for its review | 50 | 62 |
| its site is large, but shows some lag | 120 | in rounds | 20 | 25 |
| its site is small | 77 | unsettled | 37 | 37 |
| its vessel is not well seen, or is in rounds | 60 | stirred, meeting another, or a namesake | 30 | 30 |
| anything else | 50 | **only a neighbour** | 80 to 130 | 80 to 150 |

To halve the samples would save about 4%, and [smaller ones have failed the scoreboard twice](rest.md#the-scoreboard). To halve the neighbours would save about 2%. Neither was tried.

## What would move it

- **State in place** is the only large part: copying, clearing, marking and sweeping are about a sixth of these stages. [Nothing yet knows when a memory is last read](speed-state.md#what-stands-in-the-way), and a reader that was missed would draw a wrong picture with no sign. It was not begun.
- **The rest is scalar arithmetic** in some hundred small rules, at 15 to 40 times its floor. Only vectors would change that, and they need each rule written again.
- **The first 20 s** cost 2.2 times the later ones. The rules are four fifths of a step then, and the audit is a fifth of those, since both memories learn until the final has 8 s of its own. Half of the audit is its search for twins.
