# T-111 A few multiplying loops are still overconfident (open)

**Found by** a sweep of random loops.

**How it showed.** After T-110's fix, 15 of 200 missed a limit, and then 3 in 100. About 1 in 100 still does.

**Cause and fix.** [Random rings](../random-rings.md) and [old news going round](../circulation.md) have what was mended, and what failed.

**What is left.** Mild loops on three to five vessels (rings 56, 1071 and 1312) drift no more than honest relays can. Others are caught too late in their first minute (155 and 645).
Doubting every young blend would cost honest rings 20 to 60% more area in that minute. By their sites' figures, it would not have mended 645.

**Test.** `TestYoungAndSwingingRingsAreNotOverconfident`. `TestMildAndYoungRingsAreNotOverconfident` is marked as expected to fail.
