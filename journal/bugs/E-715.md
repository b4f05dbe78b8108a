# E-715 One station's wrong clock hid ships that a sound one heard

**Found by** an independent test of the clients and connectors.

**How it showed.** Two stations shared a feed. If the copy with the wrong stamp came first, a moving ship was never shown.

**Cause.** The reader remembered a fix that the plot then refused, and passed over the sound copy as a repeat.

**Fix.** The reader asks the plot's own question first, and remembers no fix that would be refused. With `--own-clock` none is.

**Test.** `TestAStationWithAWrongClockHidesNoShipThatASoundOneHears`.
