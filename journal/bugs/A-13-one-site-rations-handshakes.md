# A-13 One site over its rate kept consoles from connecting

**How it showed.** One site sent faster than its limit, and kept opening connections. Only 7 of 20 consoles at another address could connect.

**Cause.** One site's refusals counted as a storm of the whole node, and in a storm all addresses shared one ration of handshakes.

**Fix.** At most eight of a site's refusals a second count towards a storm, which takes over 25. In a storm only the addresses whose scans are being refused are rationed.
The ration now begins with 1,000 handshakes, so that a whole coast behind one address can connect at once.

**Cost.** None. Consoles that share an address with many sites still share their ration during a storm.

**Tests.** `TestAFloodingSiteDoesNotStopConsolesConnecting` and `TestOneSiteMakesNoStormButManyDo`.

**Attacked.** Two sites flooded the node from the consoles' own address. All 20 consoles connected.
