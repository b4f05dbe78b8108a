# E-424 A vessel came back from a sector's outage with another feed number

**Found by** an independent test of the clients and connectors.

**How it showed.** Its interim id inherited its number. Its own id then came back beside that, got a new number, and kept it.

**Cause.** `was` was read only for a track with no number.

**Fix.** A track takes its number back when it absorbs the id that inherited it.

**Test.** `TestATrackTakesItsNumberBackFromTheIDThatStoodInForIt`.

**Limit.** While the picture has both tracks, they need two numbers. On real nodes the vessel had the second for 1 to 3 s, and then its first again (E-489).
