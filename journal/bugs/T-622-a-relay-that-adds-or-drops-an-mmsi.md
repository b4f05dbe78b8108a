# T-622 A relay of unsent states is a witness if it adds or drops the MMSI (open)

**Found by** an independent test of [T-240](T-240-copies-that-differ.md)'s fix. c6dd09d8 has it too.

**How it shows.** A radar that is a degree out sends every second state. Another site passes on the rest, and only one of the two gives MMSIs. For minutes, 51 to 85% of those boats' seconds are outside `bound_m`, and none is `unchecked`. A real node shows it too.

**Cause.** The search for copies passes over a pair if either has an MMSI, while `Apart` joins a pair only if both have. So a mixed pair is never doubted.

**No fix was tried.** It was found too late for a change of the witnesses to be tested by anyone else.

**Test.** `TestACopyOfUnsentStatesIsNoWitnessThoughItAddsAnMMSI` is marked as expected to fail.
