# E-152 A call for help waited behind reports (also R-7)

**Found by** an independent test of the clients and connectors.

**How it showed.** At 32 kbit/s an alert took about 50 s.

**Cause.** The call shared the scans' connection and, once refused, their turn. The window had no limit until a slow scan had ended.

**Fix.** A far or congested site keeps a second connection open for calls. A call never waits for a turn. The window closes while a scan is overdue. The alert now takes 5 to 8 s, of which the link's own queue is 3.

**What failed.** A new connection for the call. Its handshakes crossed the full queue too, and it still took over 10 s.

**Test.** `TestACallCrossesAFullLinksQueueOnlyOnce`, `TestACallWaitsNeitherOnTheConnectionNorForTheTurnOfAScan`.

**Cost.** One more connection, and a probe every 30 s.
