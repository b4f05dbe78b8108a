# E-313 A MAYDAY text got the position of a relay's late copy

**Found by** an independent test of the clients and connectors.

**How it showed.** The call lay 753 m astern of its ship. It is now within 3 m.

**Cause.** The distress watch had its own memory of positions, which took the last to arrive.

**Fix.** That is deleted. It uses the same kind of register as the reports do, with every rule about copies, coarse fixes and namesakes.

**Test.** `TestARelaysCopiesMoveNeitherAShipNorItsCall`.

**Cost.** The agent keeps each vessel's last ten minutes twice.
