# E-576 A slow plotter fell far behind, and missed targets' ends

**Found by** an independent test of the feeds, on loopback. f74c4fe4 has it too.

**How it showed.** With 62 dark boats, targets were up to 89 s old when read at 4,800 baud, and 27 s at 14,400. Those readers saw 4 and 8 ends of 12, and neither was dropped.

**Cause.** `awaitRead` took a shrunken window for the greatest after 4 s, so a pile that took longer than that grew without end (E-204). An end was in one batch only, which a slow reader may skip.

**Fix.** The feed waits until the window has opened again, and drops the reader after 16 s. It still gives up on the window after 4 s if the batch is under half of the reader's largest, since Linux then shrinks it with nothing unread (E-265).
Each batch keeps the last end of every target number, and a reader is first sent those of the batches that it has skipped.

A real cluster fed each program for 180 s, with 62 dark boats, of which 12 ended. Each pair of figures is for loopback's segments and for Ethernet's. A dropped reader connected again.

| baud | oldest target before, s | now | ends before | now | drops now |
| --- | --- | --- | --- | --- | --- |
| unlimited | 2.0, 1.4 | 2.0, 1.0 | 12, 12 | 12, 12 | 0 |
| 38,400 | 2.8, 2.3 | 2.8, 2.0 | 12, 11 | 12, 12 | 0 |
| 14,400 | 38, 45 | 9, 14 | 4, 7 | 12, 12 | 0 |
| 9,600 | 89, 74 | 14, 23 | 7, 5 | 12, 3 | 0, 6 |
| 4,800 | 138, 141 | 27, 51 | 1, 2 | 2, 2 | 6, 3 |

**The limit.** A new connection's window grows with each segment, read or not. In a trace with Ethernet's segments it first shrank at the fifth batch of 3,700 bytes. The sender is told nothing else, so it cannot keep those batches from growing old.

**What failed.** The first version also dropped a prompt reader with a fixed window, as soon as a batch was a little smaller than its first. The greatest window begins as a guess, which is now given up after 4 s (`TestAPromptReaderWithAFixedWindowIsNotDropped`).

**Considered.** To drop after 4 s would also drop the reader at 14,400 baud, which takes each second's tracks in under 3 s.

**Tests.** `TestASlowReaderIsDroppedOrDoesNotFallFarBehind`, and `TestAReaderThatSkipsABatchStillLearnsThatATrackHasEnded`. The second used to ask that the numbering repeat an end in the next batch. It now tries every choice of skipped batches.

**Cost.** A prompt reader whose system shrank its window by over 6 kB for good, under a steady picture, would now be silent for 16 s and dropped. In 16 traces of prompt readers on Linux, no such fall lasted over a second. No other system was tried.
