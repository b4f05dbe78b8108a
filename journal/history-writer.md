# Writing history: pages of our own, rows in order of place, and an idle encoder

**Problem.** Parquet took 0.23 of a core and 105 MiB on the busiest node of the full coast: a ninth of it, and the largest thing there outside the tracker.
Passages took 4.5 core-seconds for an hour, since a harbour's rows lay in every page.

All figures are processor times on a shared Xeon whose load was 20 to 200, and like runs differ by a fifth. Each row was measured once, on one stretch of the full coast unless it says otherwise.

## Encoding

| each change, added to the one before | ns a report | bytes | ms for a stretch's tracks |
| --- | --- | --- | --- |
| the library's writer, with the unpacking (from the node's profile) | 1,630 | 30.3 | 425 |
| pages of our own; scans stay packed, and are unpacked site by site; rounding without branches | 1,090 | 29.6 | 410 |
| positions as deltas; a page that did not shrink spares the next seven the compressor; tracks are fetched ahead | 650 | 30.4 | 230 |

- **The writer keeps the log's bytes,** which a replica that computes holds anyway, in place of 95 MB of rounded rows. One site's 7.5 s fit the cache.
- **Columns that belong to a label are runs** in a dictionary. They were 56 plain bytes a row, which only zstd made small.
- The library still describes the schema, encodes Thrift and reads the pages. A test has it read every encoding at every width, and `make check-duckdb` passes.
- Plain positions are 0.7 bytes smaller, and took about 150 ns more. At 30.4 bytes the coast keeps 397 GB a day, just under its 400.
- **What is left is flat:** unpacking 170 ns, rounding and filling rows 110, turning rows into columns 170, packing 100, zstd 100. The floor is about 150, for 55 values at 3 ns.
  To get near it, the log's digits would go to the pages without becoming floats, which ties the two formats together for 0.03 of a core on an idle node. Not built.

## The recorder encodes

The writer whose turn it is asks a recorder for the file of reports as the stretch closes, and meanwhile writes the tracks. The recorder reads its own log, and checks the seal's sums of records and verdicts before it ends the file.

| option | why not |
| --- | --- |
| the recorder keeps an open stretch of its own, and offers its file | a third kind of writer, with its own drafts, restarts and stale files, to close a second sooner |
| the two that compute take turns | halves the busiest node's share, where this ends it |

Nothing new is stored, and a failure is a standby's: the writer encodes from its own log, and does so for two minutes. It is used from 100,000 reports a stretch, and only on a coast of one sector, since with several every node computes.
On the full coast the writer's Parquet went from 205 thousandths of a core to 20, and the recorder's from 0 to 102.

## Rows in order of place

A file of tracks has its ids along Hilbert's curve, and both kinds of file have the bounds of each page's positions. No new file or index was needed, and older files are read as before.

| an hour of passages, in core-seconds | before | in order of place | and with deltas |
| --- | --- | --- | --- |
| the benchmark's even coast | 4.4 to 4.7 | 1.2 | |
| two boxes of 7 km on the coast, with 70 and 126 passages | | 1.2 to 1.5 | 0.8 |
| one in the strait, with 782 | | 2.8 | 1.6 |

These read one file 240 times from memory. Files are read on all idle cores, so two hours of a harbour should take about a second on a node of four. **Two real hours of the coast were not searched.** A third of what is left is the dictionaries of ids and particulars.
