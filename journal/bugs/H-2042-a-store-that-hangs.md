# A store that hung took recent history away too

**Found by** a scripted trial of the real programs.

**How it showed.** While some consoles asked for old trails, those of the last minutes got 503.

**Cause.** A request kept one of the three places for searches through the store's 20 s of silence.

**Fix.** Searches that begin in a time which has left the disk have three places of their own (`searchingFrom`).

**Test.** `TestAStoreThatHangsHoldsUpNoSearchOfTheDisk`.

**Cost.** With a store, six searches may hold their buffers at once. Exports and recomputed pictures still share their places.
