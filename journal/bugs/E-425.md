# E-425 A MAYDAY text was lent a position that had waited for 100 s

**Found by** an independent test of the clients and connectors.

**How it showed.** After a pause of the agent, the call stated a place 1,200 m astern of its boat.

**Cause.** The listener for calls took a backlog's positions for new ones.

**Fix.** It forgets them when the backlog is over.

**Test.** `TestANewTextIsNotLentAPositionThatHadWaited`.

**Cost.** After a pause, a text has no position of its own until its sender's next fix. Its alert then lies on the track, or at the site.
