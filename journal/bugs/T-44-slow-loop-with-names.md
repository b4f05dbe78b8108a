# T-44 A slow loop was believed if its tracks bore MMSIs

**How it showed.** The scripted rings of [T-25](T-25-loop-with-slow-links.md), with each ship's MMSI on its tracks, or with a receiver as one member, had an ANEES of up to 15, and under half inside.
So had a nameless ring whose tracks one more site passed on with their names.

**Cause.** A smooth site is widened only if it is a filter, and that was judged on its tracks without an MMSI alone. And whatever a receiver said with an MMSI passed for a fix, which bounded the ring's lag, and its own.

**Fix.** A named track is a filter's if its covariance says so. A broadcast is a witness only if no filter has been at it (`isBareFix`).

**Cost.** COST

**Test.** `TestASlowRingIsNotBelievedForNamingItsShips`.
