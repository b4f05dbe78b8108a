# E-222 A call that was read with the cancellation before it raised nothing

**Found by** an independent test of the clients and connectors.

**How it showed.** After a pause of the agent, 5 new calls of 5 raised no alert.

**Cause.** Both got the same `heard_ms`, and a tie goes to the cancellation.

**Fix.** They keep the feed's order, a millisecond apart. A second cancellation after a call is no repeat. Nor is a ship's own DSC call after a relay of it.

**Test.** `TestCallsAndCancellationsThatAreReadTogetherKeepTheirOrder`, `TestAShipsOwnCallIsNoRepeatOfARelayOfIt`.

**Cost.** None.
