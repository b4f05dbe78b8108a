# The console as a watch: alerts by polling, and a chart without a map server

**Outcome.** The page asks for alerts once a second, for waters that the operator chooses and not for the view. Whatever an operator writes
is sent again under one key until some node confirms it. The authority's chart is one PMTiles file, drawn by the painter that we already had.

## The problem

Tried as a watch officer would, the first console drew a distress beacon as an ordinary triangle. Its one list covered only the view, so a
spoofer read "gone" on zooming in. With every site silent its badge stayed a green Live, because empty pictures kept coming. A sunk
ship's card said "Age 0.0 s", which was the age of the report and not of the measurement.

## Choices

None of these was close enough to build twice, so the rejected options have no figures.

| question | kept | rejected, and why |
| --- | --- | --- |
| how alerts arrive | asking each second for the whole list, at most 200 | a stream of changes: it needs resuming and a first snapshot on every change of node. With polling, replay is the same request with a time, and a lost answer mends itself. It costs up to a second of delay |
| whose alerts | a box that the operator fixes | the view: looking closely at one thing must not silence the rest |
| when it is Live | the picture is new, has changed on this screen within 2.5 s, and some site is reporting | age by the cluster's clock alone: that believes a cluster whose clock has stopped |
| the chart | PMTiles, read by ranges from any node | a tile server (the old `tiles` setting): one more machine, with no failover and no check of who reads a licensed chart. MapLibre: it needs WebGL, which [thin clients lack](console.md) |
| a vector chart's style | eight rules, by S-57 layer name, in our own palettes | the full S-52 symbols: a project in itself. Whoever wants them can supply raster tiles |
| a zone's corners | text, to which a click adds a line | dragging handles: notices to mariners give coordinates, and text works by keyboard |
| a hull's direction | the heading, or no hull | the course: at anchor or in a tide it would draw a ship the wrong way round, to scale |

The ruler, a zone, a merge, a split and an export are each a *tool*. One is in hand at a time, and gets the chart's clicks and the search's
results. That one rule gave the ruler by keyboard, and merging with a track that is out of view.

The list of alerts holds still under the pointer. Otherwise a new alert would push the rows down, and a click would acknowledge one that nobody had read.
The alerts of the present are still fetched, and sounded, during a replay.

A vector file made by tippecanoe 2.72 from the demonstration's coast drew correctly. No real S-57 chart has been tried.

## A flood drowned other alerts

Only the first 200 alerts were heard, and a sound within 3 s of a graver one was dropped. So among many collisions a caution made no sound.
Now a rise in the count of any kind sounds too, and a rank that could not sound waits its turn. An alert beyond the list's end always sounds as a caution,
since its rank is not known. One that is raised in the very second in which another of its kind leaves is still not heard.

## A miss

The page's main thread may take 50 ms at p99 for a second of 12,000 vessels, and [took 42](console.md) before it had alerts. **It now takes 57, with a median of 39.**

We guessed that the cause was rendering 200 rows at every change. Skipping unchanged rows gained little. A trace showed that our script was under a third of the time:
the browser spent 17 ms a second on laying out and painting, and the polls woke the page about 90 times a second to see whether they were due.

| `make bench-console`, on a busy machine | load average | median | p99 |
| --- | --- | --- | --- |
| 200 rows | 130 | 77 | 108 |
| unchanged rows are skipped | about 60 | 68 | 92 |
| also one timer for all polls, and 25 rows until more are asked for (kept) | about 35 | 47 | 63 |

The load differs, so the options also ran side by side on one cluster, for 10 s. One timer with `content-visibility` on 200 rows took a mean of 53 ms against 65 with neither.
In a second run it took 47, where 25 rows took 40, and no rows at all 33. No run was on a quiet machine.

We then blamed the busy machine, wrongly: on cores kept for the run, with a load of about 90 beside them, two minutes read a median of 46 and a p99 of 70. The page still woke 28 times a second for its timers,
and drew itself again for every answer. Now all share one timer, and lists that seldom change wait for the next tick: **39 and 57**, in one run.
Side by side on one cluster the gain was smaller, from 38 to 34. Twelve rows in place of 25, `content-visibility`, and two ways of decoding with less garbage each moved the median by 2 ms or less, or made it worse.
What remains is spread thin: decoding, packing for the painter, the panels, and layout take 5 to 8 ms each. Decoding in the painter's thread is the next thing to try.

## A hidden tab

Chrome lets a tab that has been hidden for five minutes run its timers only once a minute, and the polls for alerts ran on a timer. Pictures come by the network and are not held back,
so in a hidden tab each picture now prompts the polls. The test imitates the browser's rule; we have not watched a real hidden tab.
