# T-976 A vessel has no track for some seconds, as two sites that multiply run away (open)

**How it shows.** Two radars each take the other's tracks at twice their own weight. Within 90 s every track is 2 km off, and it swings by as much from one look to the next.
In one such draw the finals lacked the last two vessels in 7 of the 69 vessel-seconds that were due, and revision 0 in none. Of 30 more draws, 8 pass the limit of 2%. None of the four that the test plays is overconfident.

**Test.** `TestAPairThatRunsAwayInSwingsKeepsItsVessels`, which is marked as expected to fail.
