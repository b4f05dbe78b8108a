# A-2384: a hidden track showed once its id had changed

**Found** on a running cluster, while testing [the record of links](../lasting-links.md). It is a part of K-1003 that the record had missed.

**How it showed.** A dark track began near a lost `own` boat, and was hidden. An operator merged it into a later dark track, which the token then got, with the hidden id in `was`.

**Cause.** No link starts from a guess, not even one that says that two ids are one vessel's.

**Fix.** A dark track takes over the standing guesses of its former ids, once each, so that they can still end. It must be no older than the guess, and the vessel must not be shown.

**Cost.** On seeds 100 to 103 of the crowd scene, 16.1% of the others' tracks are hidden, as before. Without those two conditions it was 23.2%, since boats swallow guessed echoes.

**Test.** `TestAGuessOutlastsAChangeOfID`.
