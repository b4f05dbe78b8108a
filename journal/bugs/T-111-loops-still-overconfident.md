# T-111 A few multiplying loops are still overconfident (now an error rate)

**Found by** a sweep of random loops.

**How it showed.** After T-110's fix, 15 of 200 missed a limit, then 3 in 100, and then 1.

**Cause and fix.** [Random rings](../random-rings.md), [old news going round](../circulation.md) and [unproven blends](../unproven-blends.md) have what was mended, what it cost, and what failed.

**What is left.** Two kinds, which the last release missed too.
- A loop that had run away before the picture began is caught some seconds late (rings 10921 and 11694). No site is doubted at its very first look, since nothing yet says that it blends.
- A mild loop on turning vessels has 5 to 8% outside the ellipse, for a limit of 5 (10438, 11054, 11205, 12296, 12573). More doubt on a dozen vessels made honest relays up to 1.9 times as wide as they claim, where 1.3 is promised.

**Tried again.** Doubting blends fully on up to 10 vessels, and partly on up to 20, mends five of the marked test's six rings. 11694 is as it was. But five honest rings then fail `TestHonestRelaysAreShownAsSharplyAsTheyClaim`, so it was left out.
Of 200 fresh loops of the independent generator, none is overconfident. The worst ANEES is 1.4; with 18c5b366 it is 2,014.

**Test.** `TestMildAndYoungRingsAreNotOverconfident` and `TestRingsOnFewVesselsAreNotBelievedThroughTheirLuckiestMember`. `TestRingsAreBoundedBeforeTheirLagCanShow` holds what is left. Row 6 of [the scoreboard](../scoreboard.md) holds the rate.
