# E-712 A TTD's AIS target without a heading passed for an echo

**Found by** an independent test of the clients and connectors.

**How it showed.** A radar's copy of a broadcast confirmed that broadcast.

**Cause.** Only a heading above 0 and under 360 marked a broadcast. 4094 does too, and only 4095 marks an echo.

**Fix.** Any heading but 4095 is a broadcast's. A 0 is so only once the radar has sent a 4095: one that left the field blank would otherwise have all its echoes taken for hearsay.

**Test.** `TestOnlyTheHeadingOfARadarTargetMakesAnEcho`.
