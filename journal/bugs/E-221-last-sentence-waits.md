# E-221 Without line endings, a call waited for the next sentence

**Found by** an independent test of the fix of E-101.

**How it showed.** No alert came in 30 s.

**Cause.** A sentence was cut only where the next began.

**Fix.** A whole sentence is ended once its stream has been quiet for 0.4 s.

**Test.** `TestASentenceWithNoLineEndingDoesNotWaitForTheNext`.

**Cost.** A trailer that comes later than that is a bad frame.
