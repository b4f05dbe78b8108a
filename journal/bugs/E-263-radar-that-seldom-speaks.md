# E-263 A moving radar that said so once a minute was believed

**Found by** an independent test of the fix of E-110, which caused it.

**How it showed.** Its target was shown 20 km off.

**Cause.** Each such fix lapsed before the next.

**Fix.** A claim lapses only after a fix that denied it, and only once.

**Test.** `TestARadarThatSeldomSaysThatItMovesIsNotBelieved`.

**Cost.** A receiver whose only fix was a bad one silences its radar until the next.
