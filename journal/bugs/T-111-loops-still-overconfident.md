# T-111 A few multiplying loops are still overconfident (open)

**Found by** a sweep of random loops.

**How it showed.** After T-110's fix, 15 of 200 missed a limit. About 3 in 100 still do.

**Cause.** Mild loops shake their tracks much as cautious honest relays do. A loop that begins with the picture has no past yet, and one that has already run away shows no gain.

**Fix.** [Random rings](../random-rings.md) has what was mended, and what failed.

**Test.** `TestMildAndYoungRingsAreNotOverconfident` is marked as expected to fail.
