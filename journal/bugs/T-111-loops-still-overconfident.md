# T-111 A few multiplying loops are still overconfident (partly open)

**Found by** a sweep of random loops.

**How it showed.** After T-110's fix, 15 of 200 missed a limit, then 3 in 100, and then 1.

**Cause and fix.** [Random rings](../random-rings.md), [old news going round](../circulation.md) and [unproven blends](../unproven-blends.md) have what was mended, what it cost, and what failed.

**What is left.** Two kinds, which the last release missed too.
- A loop that had run away before the picture began is caught some seconds late (rings 10921 and 11694). No site is doubted at its very first look, since nothing yet says that it blends.
- A mild loop on turning vessels has 5 to 8% outside the ellipse, for a limit of 5 (10438, 11054, 11205, 12296, 12573). More doubt on a dozen vessels made honest relays up to 1.9 times as wide as they claim, where 1.3 is promised.

**Test.** `TestMildAndYoungRingsAreNotOverconfident` and `TestRingsOnFewVesselsAreNotBelievedThroughTheirLuckiestMember`. `TestRingsAreNotOverconfidentBeforeTheirLagCanShow` is marked as expected to fail.
