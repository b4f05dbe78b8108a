# E-204 A slow plotter stayed over 20 s behind

**Found by** an independent test of the clients and connectors.

**How it showed.** At 38,400 baud, 82% of targets were over 8 s old when read.

**Cause.** The queue was in the reader's own receive buffer.

**Fix.** The next batch waits, for up to 4 s, while the reader's window is over two batches below its greatest. Keep-alives ask for that window each second.

**That was not enough.** With 130 targets the oldest is then 9.5 s old, where it was 22, and 16% are over 8 s, where 58% were. Three batches can still pile up.
Allowing one and a half changed nothing. In a model, allowing half of one saved a second, but it would hold up a quick reader whose window shrinks by each batch as it comes.

**Second fix.** The window was misread. Its greatest was first measured with a batch already in it, and bytes that were not yet acknowledged were left out. Both now count, and one batch may be unread.
Over real sockets for 50 s, a reader of 3,840 bytes a second that was offered 8,000 had finished each batch within 4.3 s, where it took 9.1. Prompt readers of 300 bytes to 900 kB a second got all 50, as before.

**The limit.** With a buffer of 1 MB the window went on growing while 109 kB lay unread. TCP tells a sender nothing else, so no fix can cover such a reader.

**Test.** `TestBatchesDoNotPileUpInAReadersOwnBuffer`, `TestAtMostTwoBatchesWaitInAReadersOwnBuffer`.

**Cost.** A keep-alive a second on an idle connection. A reader whose round trip is over a second may skip some seconds.
