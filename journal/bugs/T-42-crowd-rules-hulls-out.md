# T-42 A busy coast of real ships was taken for one of points

**How it showed.** Three of 194 honest [random coasts](../random-coasts.md) with many vessels and few sites had 96.0 to 98.4% inside, and one an ANEES of 1.06 (seeds 11631, 11610, 11751).
For half a minute or more, the ends of ships of 300 m were shown with sigmas of 15 m.

**Cause.** The odds of hulls (`solidity.logOdds`) took each vessel for a new witness. But the same few sensors see them all. Two cameras, or a loop that blends its radars, show little of any hull,
so hundreds of vessels outvoted the 17 to 19% that lay in line as a ship's ends do. And a scatter across the course, which is only a camera's error, counted against hulls without limit: on 11631 it ruled them out on two well seen vessels.

**Fix.** No more than 60 well seen vessels count. A scatter across the course counts for no more than those vessels do.

**Cost.** Some coasts of points keep the allowance for longer. Seed 10354, with one radar and one camera, has 4.3 times the oracle's area, where it had 2.2. `bay`, `echo` and `patchy` do not change.

**Tests.** `TestManyVesselsThatAreAllSeenPoorlyDoNotRuleHullsOut`, and seed 11751 in `TestSmallHonestCoastsOfHullsAreConsistent`.
