# E-152 A call for help waited behind reports (also R-7)

**Found by** an independent test of the clients and connectors.

**How it showed.** At 32 kbit/s an alert took about 50 s.

**Cause.** The call shared the scans' connection and, once refused, their turn.

**Fix.** With over 16 kB under way a call gets its own connection. It never waits for a turn.

**Test.** `TestACallWaitsNeitherOnTheConnectionNorForTheTurnOfAScan`.

**Cost.** Two more round trips for such a call, also on a long link that is not full.
