# T-976 A vessel has no track for some seconds, as two sites that multiply run away (open)

**How it shows.** Two radars each take the other's tracks at twice their own weight. Within 90 s every track is 2 km off, and it swings by as much from one look to the next.
In one such draw the finals lacked the last two vessels in 7 of the 69 vessel-seconds that were due, and revision 0 in none. Of 30 more draws, 8 pass the limit of 2%. None of the four that the test plays is overconfident.

**Cause,** as far as seed 2 shows. The tracks that are shown have sigmas of 3.5 to 5.5 km, and speeds of up to 60 m/s. One site's track of a vessel goes, and the other's comes and goes with an existence of 0.04 to 0.56.
So each swing probably begins a new strand, which is judged as young clutter. To show those would show every such site's real clutter too.

**Test.** `TestAPairThatRunsAwayInSwingsKeepsItsVessels`, which is marked as expected to fail.
