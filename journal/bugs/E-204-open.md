# E-204: A slow plotter stays over 20 s behind, and is not dropped (open)

**PROMISE, weight 2.** PS15; feeds.md: "It skips to the newest second".

**Steps.** `E-204.py PROGRAM`. A reader with Linux's default buffers takes the NMEA feed at 38,400 baud, as a serial bridge does. There are 130 targets.
**Got.** 82% of the targets with status `T` were over 8 s old when read, up to 23 s. There was no drop in 70 s. 2 runs of 2. Control, at 115,200: 2 s at most.
**Cause (by reading).** `internal/feed/streams.go`, `awaitSent`, waits only until our kernel has sent a batch. The queue is in the reader's receive buffer. TLL states its time, but AIS with second 62 does not.
**Fix.** Perhaps hold back a batch while the peer's window (`tcpi_snd_wnd`) is well under its greatest; untried. A whole fix may be impossible from the sender's side.

Found by an independent test of 18c5b366. Its script is not in the project.
