# T-130 A multiplying loop leaves vessels without tracks (partly open)

**Found by** a sweep of random loops.

**How it showed.** Vessels had no track for up to 61% of their seconds.

**Cause.** A deaf loop narrows its ellipses with next to no correction. That is also the sign of a lost track that is handed round, so all its tracks were taken to have had no echo, and hidden.

**Fix.** On a site that is measured to be deaf, a sharper report counts as an echo.

**A loop that runs away** had another cause. Each look lay too far from the last to continue its strand. So its tracks were always young, at up to 200 m/s, and unseen by the other members: clutter.
On a swinging site a label now keeps its strand within 2 km, and neither speed nor silence counts against a lasting track. Of the nine rings in 800 that lost vessels, one still does. The members may now be shown side by side, each with a wide ellipse.

**What is left.** In ring 650 the lost vessel's group is shown, but the greatest weight in it is on a source of another vessel. Keeping the strands changed little there: 5.6% are missing, for 8.

**Test.** `TestDeafRingsAreWideAndKeepTheirVessels` and `TestARingThatRunsAwayKeepsItsVessels`. `TestARingThatRunsAwayOntoANeighbourKeepsBothVessels` is marked as expected to fail.
