# T-130 A multiplying loop leaves vessels without tracks (partly open)

**Found by** a sweep of random loops.

**How it showed.** Vessels had no track for up to 61% of their seconds.

**Cause.** A deaf loop narrows its ellipses with next to no correction. That is also the sign of a lost track that is handed round, so all its tracks were taken to have had no echo, and hidden.

**Fix.** On a site that is measured to be deaf, a sharper report counts as an echo.

**What is left.** A loop that runs away still loses vessels, in the last half minute or so before its tracks are 2 km off. Some join a neighbour's track, and some are not shown. Why was not traced.

**Test.** `TestDeafRingsAreWideAndKeepTheirVessels`. `TestARingThatRunsAwayKeepsItsVessels` is marked as expected to fail.
