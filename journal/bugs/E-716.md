# E-716 A CAT062 track from AIS passed for an echo, or outlived its end

**Found by** an independent test of the clients and connectors.

**How it showed.** A track that stated only another sensor's age confirmed its own broadcast. A `via-ais:` track was reported for 14 s after its last message.

**Cause.** Any sensor's age stood in for the radar's. An end had the plain label.

**Fix.** A track with ages, and none of a radar, is hearsay. A number's end is also that of its `via-ais:` target.

**What failed.** Doing so for TTM too, whose ends say which they mean. An independent test saw a lost echo that stayed listed hide a live broadcast of its number (`TestALostEchoThatStaysListedHidesNoBroadcastOfItsNumber`).

**Test.** `TestATrackWithOnlyAnotherSensorsAgeIsNoEcho` and `TestANumbersEndIsThatOfItsTargetFromABroadcastToo`.
