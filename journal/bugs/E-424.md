# E-424 A vessel came back from a sector's outage with another feed number

**Found by** an independent test of the clients and connectors.

**How it showed.** Its interim id inherited its number. Its own id then came back beside that, got a new number, and kept it.

**Cause.** `was` was read only for a track with no number.

**Fix.** A track takes its number back when it absorbs the id that inherited it.

**Test.** `TestATrackTakesItsNumberBackFromTheIDThatStoodInForIt`.

**Cost.** None. Both numbers are still sent while the picture has both tracks.
