# T-44 A slow loop was believed if its tracks bore MMSIs, or were filtered again (partly open)

**How it showed.** The scripted rings of [T-25](T-25-loop-with-slow-links.md), with each ship's MMSI on its tracks, or with a receiver as one member, had an ANEES of up to 15, and under half inside.
So had a nameless ring whose tracks one more site passed on with their names. A site that filtered them again gave an ANEES of up to 59.

**Cause.** A smooth site is widened only if it is a filter, and that was judged on its tracks without an MMSI alone. And whatever a receiver said with an MMSI passed for a fix, which bounded the ring's lag, and its own.
A second filter smooths away the slip that shows a lag.

**Fix.** A named track is a filter's if its covariance says so. A broadcast is a witness only if no filter has been at it (`isBareFix`).
A smooth filter takes on the lag of a related site that slips (`kinLagM2`).

**Cost.** `bay`, `echo` and `patchy` change by 0.0001 at most in area and error. With the cover for a framed radar (T-41), `patchy+mixed` has 3% more area. Such a ring is as wide as a nameless one.

**Still open.** A follower that corrects as much as an honest filter, because its gain is high or it adds noise of its own, is still believed: the ANEES is 1 to 2.3 for the first, and up to 570 for the second.
It looks like an honest radar that feeds the ring, and bears the ring out. To widen every such site would widen the honest radars of any relay.

**Tests.** `TestASlowRingIsNotBelievedForNamingItsShips` and `TestASlowRingIsNotBelievedThroughAFilterThatFollowsIt`. `TestASlowRingIsNotBelievedThroughAFilterThatAddsItsOwnNoise` is marked as expected to fail.
