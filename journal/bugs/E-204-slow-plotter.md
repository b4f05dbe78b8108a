# E-204 A slow plotter stayed over 20 s behind (partly open)

**Found by** an independent test of the clients and connectors.

**How it showed.** At 38,400 baud, 82% of targets were over 8 s old when read.

**Cause.** The queue was in the reader's own receive buffer.

**Fix.** The next batch waits, for up to 4 s, while the reader's window is over two batches below its greatest. Keep-alives ask for that window each second.

**Still open.** With 130 targets the oldest is now 9.5 s old, where it was 22, and 16% are over 8 s, where 58% were. Three batches can still pile up.
Allowing one and a half changed nothing. In a model, allowing half of one saved a second, but it would hold up a quick reader whose window shrinks by each batch as it comes.

**The limit.** With a buffer of 1 MB the window went on growing while 109 kB lay unread. TCP tells a sender nothing else, so no fix can cover such a reader.

**Test.** `TestBatchesDoNotPileUpInAReadersOwnBuffer`; `TestAtMostTwoBatchesWaitInAReadersOwnBuffer` is marked.

**Cost.** A keep-alive a second on an idle connection.
