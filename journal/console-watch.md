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

## A miss

The page's main thread may take 50 ms for a second of 12,000 vessels, and [took 28](console.md). With the alerts it took **77 ms** (p99 108), in
one minute of `make bench-console` at a load average of 130. The document had 2,818 nodes where it had under 180, so the likely cause is
the list of 200 alerts, which is rendered at every change. That has not been profiled. Try fewer rows at first, and skipping rows that have not changed.
