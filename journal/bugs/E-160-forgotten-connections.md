# E-160 After a router forgot connections, the client tried every dead one

**Found by** an independent test of the clients and connectors.

**How it showed.** 4 to 28 scans were lost at round trips of 0.6 to 1.2 s.

**Cause.** A new connection's probe was answered and thrown away, and the scan went down that node's old one.

**Fix.** If only a new connection answers, it replaces all the others. None is now lost.

**Test.** `TestALinkThatCouldCarryTheScansDoes`.

**Cost.** None found.
