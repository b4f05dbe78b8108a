# T-35 A radar that began to pull its tracks aside was believed for ten seconds

**How it showed.** Seed 18 of `attack-pair` had 98.2% of vessels inside their ellipses. For five seconds most were 15 to 25 m out with a sigma of 5 m, while the only other radar's reports were 13 s old.
An allowance for hulls had covered part of that, until two radars could show that their vessels are points.

**Cause.** A site's slips are pooled over five scans or more, so its floor lags the start of a fault.

**Fix** (`slip.go`). Once a site has a past, and while its pool is not yet clearly over the limit, a scan of a dozen tracks or more sets the floor alone if it is over by twice the usual allowance for chance. That seed now has over 99% inside.

**Cost.** None was seen on seed 1 of `echo`, `few` and `foreign-few`, or seed 3 of `patchy`.

**Test.** `TestAPullIsCoveredFromItsFirstSeconds`.

**Attacked.** Seeds 18 and 801 to 803 of `attack-pair` kept promise 5 with a pull of 30 to 50 m, one of 150 to 300 m, one from the third second, one of only 8 vessels, and one on a coast of ten.
