# T-125 A boat that passed an anchored one became its part

**Found by** an independent test of scenes.

**How it showed.** It passed at 4 knots, and had `part_of` up to 156 m off.

**Cause.** A piece had only to be within 6 knots of its hull.

**Fix.** A group that most feeds see making way past one at rest is no piece of it.

**What failed.** To ask only for two feeds also freed ships' ends. `hull-spoofers` 7001 doubled 5.9% of its long ships, for 5.3% without the rule.

**Test.** `TestABoatThatPassesAnAnchoredOneIsNoPartOfIt`.
