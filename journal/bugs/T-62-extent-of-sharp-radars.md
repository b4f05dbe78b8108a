# T-62 Three very sharp radars give a wider `cov` than they did (open)

**How it shows.** Three honest radars of 1 m follow 20 dark vessels. The whole `cov` has a sigma of 21 m, where c3c00e42 kept it within 12 m. The error is 0.7 m.
It is width only, and the ellipse without the extent is within 8 m. Radars of 2, 3 and 5 m keep the old limit.

**Cause.** The audit gives radars that agree so closely a likeness of 0.75. So they pass for one feed, and get the extent of a lone echo ([T-8](T-8-long-ships-taken-for-points.md)).

**Test.** `TestThreeRadarsOfOneMetreGiveASmallExtent` is marked as expected to fail.
