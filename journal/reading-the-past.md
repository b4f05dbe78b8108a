# Reading the past without fusing it again

**Outcome.** Evidence, searches and `?stored=true` read the stored tracks. On the full coast one stored second takes 0.1 s of a core, where a whole one takes up to 26.

## The problem

Evidence asked for each region's whole picture of each second. So 15 minutes of it were 15 minutes of fusion, whatever the box, and the file had thousands of vessels from outside the box.
It then read every report of every region nearby as JSON, to keep a few. On a fifth of the coast, five minutes took 206 s. A search at a past second fused that second too, to find a name.

## The options

| | |
| --- | --- |
| fuse only the box | it would not be what was shown: the audit and the weights rest on the whole coast |
| store the sources too | a picture's sources are as many as its reports, and history is at its budget ([history-budget](history-budget.md)) |
| ask for each stored second, as a replay does | a stretch takes 0.6 s to decode whole, so 36 s for 15 minutes, before any JSON |
| **a range of stored seconds, cut to the box as it is read** (kept) | the export has no sources, and no reports from outside the box. `sources=true` still gives those, and older exports need that code to be verified |

## Costs

`make bench-history`, seconds of a core, on a busy machine. The box is 20 km across, and has 1,500 reports a second.

| | before | now | how |
| --- | --- | --- | --- |
| one stored second, from cold | 0.6 | 0.10 | only its rows are made into tracks. A second request in the same stretch decodes all of it, as a replay wants |
| a minute's tracks in the box | 60 steps | 0.38 | |
| a minute's reports in the box | the region's, as JSON | 1.1, on two cores | positions are compared as integers, a page at a time |
| a trail of 105 s | | 0.08 | |
| opening the sector at a start | | 3.9 | |

- A page of booleans held a million rows, since pages end by their bytes. Ending them with the others saved 13% of a box's reports.
- An export read its files once for each division that its sector had had. It now reads them once.

## On running nodes

Three nodes under `fifty`, just after 345 s of load, with 200 busy threads on 32 cores. One run.

| | s |
| --- | --- |
| evidence of five minutes, for a box with 550,000 reports. It had taken 206 s, with whole pictures | 15.9, and 21 of a core |
| the box's reports alone, 165 MB | 4.3 |
| a stored picture of a region | 0.05 and 0.23 |
| a search at a past second | 0.04 |
| a trail of five minutes | 0.15 |
| a lone node until it is ready, after a kill; after three kills 3 s apart | 1.7; 4.3 |

`backup` copied 932 MB of the full coast in 2.0 s, and found nothing to do in 0.3.

**Fifteen minutes of the full coast were not run:** twice, the machine gave a node too little of its cores to keep up. From the costs above they take about 6 s of a core for the tracks,
17 for finding the reports, 9 for writing them, and up to 52 for the two replays, which run beside those. So 30 s needs four idle cores, and may be missed.

## What is left

The alerts that were open in the box, and the notes at both ends, are still found by fusing those seconds again. That is two replays, which run beside the rest. In a thinned time they take minutes.
To take them from the next checkpoint would be quick, but would list every open alert wherever it lay, and could miss a note whose vessel had changed its id.
