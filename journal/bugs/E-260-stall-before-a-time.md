# E-260 An old position passed for new if TCP stalled before its time

**Found by** an independent test of the fix of E-221, which caused it.

**How it showed.** A track lay 10.8 km behind its ship.

**Cause.** Any stream had its sentence ended after 0.4 s.

**Fix.** Only a stream that has sent no line ending does.

**Test.** `TestAFeedWithLineEndingsMayStallBeforeATrailer`.

**Cost.** In a stream that ends only some lines, the others wait for the next sentence.
