# E-155 A silent node cost reports on a long link (also K-3)

**Found by** an independent test of the clients and connectors.

**How it showed.** At round trips of 2 to 4 s, 2 to 10 scans came too late.

**Cause.** Probing began late and needed new connections, and each scan found the silence for itself.

**Fix.** The next node is probed every 2 s while answers are slow, and all scans leave together: see [the design](../long-links.md#the-second-design-real-tcp-and-large-sites). None is now late.

**The limit.** The last answer comes about a round trip R after the first lost scan set out. A working connection may then be silent for R, and the repeat takes R/2. So 10 s allow an R of 4 s.

**Test.** `TestALinkThatCouldCarryTheScansDoes`.

**Cost.** About 100 bytes a second each way, on a long link.
