# K-50 Five quiet coasts miss promise 5 where the oracle keeps it (now an error rate)

**Found by** a review of changed tests.

**How it showed.** They have 96.6 to 98.5% inside the 99% ellipse, and pass only when pooled with others.

**Cause.** On the four coasts that were read, one vessel gives most of it, with an error that lasts. Three of those are dark ships of 80 to 150 m.

**Tried.** A margin for tails of 30%, for 20, mended none. At 60%, which is a third more area for every dark vessel, three of the five still miss.

**Test.** `TestEachUnluckyQuietCoastIsBounded`. Row 1 of [the scoreboard](../scoreboard.md) holds the rate.
