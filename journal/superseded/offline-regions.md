**Superseded** by [sectors](../sectors.md). The last commit with this mechanism is 901194a.

# Fusing a recording's regions on many cores, with one result

## When a handover is logged

Live, a region logs its handovers in its neighbours whenever its final is ready. Offline that would make revision 0
depend on the scheduler. Waiting for each final before reading on is deterministic, but stops the reading while the
strait is computed. So a cut's results are used a fixed stretch of the log's time after the cut (`pipelineMs`).

75 s of the full coast, binary in and out, one run each on 32 cores that other work was using too:

| pipelineMs | elapsed | core-seconds | peak memory |
| --- | --- | --- | --- |
| 0 | 12.9 s | 51.0 | 1,485 MiB |
| **1,000** (kept) | 6.7 s | 56.3 | 1,666 MiB |
| 2,000 (`f6d5a2b`) | 6.3 s | 56.4 | 1,802 MiB |
| 4,000 | 5.9 s | 52.5 | 2,085 MiB |

We first chose 2,000, expecting a shorter pipeline to leave cores idle. It hardly does: the strait's finals must be
computed one after another in any case. 1,000 is also nearer to when a live handover is logged.

## It misses its targets

At `30753d5` that recording took 146,000 to 183,000 reports per core-second, against a target of 300,000, and 1.5 to
1.7 GiB, against 1 GiB. About 760 MiB was alive after each collection. Fusion took 59% of the time, the collector 9%,
encoding pictures 6% (a binary file encodes each twice, once for its digest), reading 6%, and routing and admission 6%.
With JSON in and out it was 127,000 reports per core-second, and 105,000 with the output gzipped.
