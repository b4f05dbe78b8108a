# T-130 A multiplying loop leaves vessels without tracks (now an error rate)

**Found by** a sweep of random loops.

**How it showed.** Vessels had no track for up to 61% of their seconds.

**Cause.** A deaf loop narrows its ellipses with next to no correction. That is also the sign of a lost track that is handed round, so all its tracks were taken to have had no echo, and hidden.

**Fix.** On a site that is measured to be deaf, a sharper report counts as an echo.

**A loop that runs away** had another cause. Each look lay too far from the last to continue its strand. So its tracks were always young, at up to 200 m/s, and unseen by the other members: clutter.
On a swinging site a label now keeps its strand within 2 km, and neither speed nor silence counts against a lasting track. Of the nine rings in 800 that lost vessels, one still does. The members may now be shown side by side, each with a wide ellipse.

**Three more causes** were traced in further rings.

| cause | rings | fix |
| --- | --- | --- |
| The loop's tracks had swung onto a neighbour, and its sites' silence hid a sound radar's track | 650, 3152, 7144 | a swinging site's silence does not count |
| A deaf loop's ellipses had settled, so no report was sharper | 913 | one that has not grown counts as an echo |
| Old news kept the measured slowness under 35 | 10351 | a circulating site that runs away is deaf too |

So a lost track that a deaf loop hands round may be shown for longer.

**What is left.** In ring 11832 two vessels pass within the loop's lag, and its track of each is grouped with the sound radar's of the other. The sigmas are 1.5 km, and vessels lack their own track in just over 2% of seconds.

**Test.** `TestDeafRingsAreWideAndKeepTheirVessels`, `TestARingThatRunsAwayKeepsItsVessels`, `TestARingThatRunsAwayOntoANeighbourKeepsBothVessels` and `TestRingsWhoseCorrectionsDoNotShowKeepTheirVessels`.
`TestARingThatLagsAsTwoVesselsPassBoundsBoth` holds what is left. Row 6 of [the scoreboard](../scoreboard.md) holds the rate.
