# E-150 An ordinary site on a long link was dark for minutes

**Found by** an independent test of the clients and connectors.

**How it showed.** With 500 targets at round trips of 6 and 8 s, 1 to 65 scans of 100 counted.

**Cause.** The window took TCP's slow start for a full link. The node cut a body off after 12 s, and the client moved to another cold connection.

**Fix.** Such scans go one to a connection, and the window allows for slow start: see [the design](../long-links.md#the-second-design-real-tcp-and-large-sites), with what failed. A body that keeps coming has a minute. All 100 now count.

**Test.** `TestALinkThatCouldCarryTheScansDoes`, `TestAScanThatKeepsComingHasAMinuteToArrive`.

**Cost.** Such a site holds tens of connections, and a slow body holds its memory for longer.
