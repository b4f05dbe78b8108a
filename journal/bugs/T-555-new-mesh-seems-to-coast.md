# T-555 Vague radars that begin to intersect lose all their vessels for half a minute

**Found by** a sweep of 200 fresh random loops, in one honest twin.

**How it shows.** Five radars with echoes of 146 m, every 6 s, begin to intersect each other's tracks. About 40 s later the picture has none of their 22 vessels, for 32 s. 18c5b366 misses as many.

**Cause.** Each site's own echo now has a ninth of the weight, so its ellipses grow by over 5% a look for a while, and its velocities change little.
`isReckonedTo` takes that for a lost track that a loop hands round. The tracks seem to coast, and are dropped. Without that rule, three such scenes miss no vessel-second, for 191 to 242.

**A fix that was undone** (65d43360, 97e9ac95, bf4d4ca0). A report was perhaps measured, which kept its track shown, if it changed its velocity, jolted by over 3 m, and had an ellipse that grew by under three quarters of what a prediction must add.
A site that states only sigmas was taken to have a settled filter's correlation. Like any echo, such a report made up for only part of a gap. Its ellipse was widened as before.

We judged it on random loops in which half of the vessels sink, and the sites carry their tracks on. Half of the loops were vague meshes like this one, half rounded their reports, and a third had stray echoes.
The rule was chosen on 600, and then run on 800 others:

| | b695ca21 | with the rule |
| --- | --- | --- |
| live vessel-seconds that are missing | 2,438 | 101 |
| loops that miss over 10 | 47 | 1 |
| honest loops that never drop a sunk vessel, of 599 | 15 | 15 |
| the same of loops that multiply, of 201 | 126 | 130 |

Through `fuse`, three such meshes kept all their vessels, where they had lost all for 30 s, and raised `lost` for each that sank.

**Its cost.** An honest loop showed a sunk vessel 2 to 4 s longer at the median, and up to 7 s with stray echoes. In those three meshes `lost` came 9 to 18 s later, since their tracks had begun to fade while afloat.
A loop that multiplies mostly keeps a sunk vessel for as long as it hands its track round, and did so a little more often.

**What failed.** On the first 600 loops, where 2,242 vessel-seconds were missing:

| rule | missing | its fault |
| --- | --- | --- |
| a jolt with a new velocity excuses the whole gap | 88 | sunk vessels stay 9 s longer on average, and up to 132 |
| that, if the ellipse grew by less than a prediction's | 365 | they stay 5 s longer |
| growth alone, under 0.6 of a prediction's | 235 | five loops still miss over 10 |
| growth alone, under 0.75 | 42 | five more loops that multiply never drop a sunk vessel |

At first such a report also counted as measured for its ellipse. Five rows of the trial hardly changed by that, but a lost track in a loop became a gross error on seed 60286 of `random-honest`.
`TestTheUnluckiestQuietCoastsAreConsistentTogetherAndEachIsBounded` caught it.

To deny the rule to a distrusted site would have helped one of the two such loops that we read. But a loop that has just been mended is distrusted too, and a hidden vessel is worse.

**Why it was undone.** Rounded places jolt too, so a sunk ship whose track slowed as it coasted never raised `lost` ([T-780](T-780.md)). A special case for four decimals left every other rounding ([T-840](T-840.md), which has the other limits that we tried).
That needs only a radar with no loop and a common format, and lasts for as long as the track is sent. This bug needs a vague mesh at the moment that it begins, and passes in half a minute.

**Not tried.** A prediction's variance grows ever faster, and a new mesh's levels off. That owes nothing to places, but each strand would have to store its last growth, and sigmas are rounded too.

**Tests.** `TestVagueRadarsThatBeginToIntersectStillLoseASunkVessel` guards the other side.

**Fixed by [two clocks](../two-clocks.md).** The vessels stay shown. `TestVagueRadarsThatBeginToIntersectKeepTheirVessels` holds that.
