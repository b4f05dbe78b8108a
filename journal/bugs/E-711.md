# E-711 The agent dropped "aground" and "not under command" if the message had no position

**Found by** an independent test of the clients and connectors. f74c4fe4 has it too.

**How it showed.** A tracked ship lost its positioning, and sent status 6 or 2 with no position for 30 s. No alert came, and the picture showed status 0. Status 2 in a message 27 was dropped too, while a finer fix held.

**Cause.** The register omitted a message without a position whole, and only status 14 was a call without one. `knowsBetter` made no exception for status 2.

**Fix.** Such a status goes on the sender's last fix, which is reckoned on as a stuck one is. A message without a position never takes a status away, since it may be a namesake's.
The three cases now raise one alert each, on a real agent and cluster.

**Cost.** A namesake with no position can raise a needless alert on the only vessel that has one. It needs a fix from the last ten minutes: [E-761](E-761.md) is the rest.

**Tests.** `TestAStatusOfDistressIsPassedOnThoughItsMessageBringsNoNewPosition`.
