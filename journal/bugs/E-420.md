# E-420 Our own feed, returned by a neighbour, raised a cancelled beacon anew

**Found by** an independent test of the clients and connectors.

**How it showed.** A beacon cancelled, and was switched off. Its coasting track came back through a second agent, raised a new emergency, and moved it by 231 m.

**Cause.** The plot passes over another system's dead reckoning, but the listener for calls took it as just heard.

**Fix.** It is still a call, since it may be all that tells of a real beacon. But it is dated ten minutes back, the longest that a relay may lag, so it overrules no cancellation and no true position. A true fix that a relay repeats is dated by the second that it states.

**Test.** `TestABeaconThatAnotherSystemReckonsOnIsACallButNoNews`.

**Cost.** An alert that rests only on such a position says that it was heard 10 minutes ago.
