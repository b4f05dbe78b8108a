# E-574 A call that was cut across two datagrams could be lost

**Found by** an independent test of calls for help.

**How it showed.** 58 of 220 were: after a NUL, or after another sentence with no line ending.

**Cause.** Such a datagram was taken for whole, so the call's start was not kept.

**Fix.** It is still read at once, but a sentence that has only begun at its end also awaits its rest. Only a call is heeded in that, since a position may have lost its time.

**Cost.** Its parts are counted as bad frames.

**Test.** `TestACallThatIsCutAcrossDatagramsIsHeardWhateverPrecedesIt`.
