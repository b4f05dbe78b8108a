# T-44 A slow loop was believed if its tracks bore MMSIs, or were filtered again

**How it showed.** The scripted rings of [T-25](T-25-loop-with-slow-links.md), with each ship's MMSI on its tracks, or with a receiver as one member, had an ANEES of up to 15, and under half inside.
So had a nameless ring whose tracks one more site passed on with their names. A site that filtered them again gave an ANEES of up to 59, and of up to 570 if it added noise of its own. Fast loops had that gap too.

**Cause.** A smooth site is widened only if it is a filter, and that was judged on its tracks without an MMSI alone. And whatever a receiver said with an MMSI passed for a fix, which bounded the ring's lag, and its own.
A second filter smooths away the slip that shows a lag.

**Fix.** A named track is a filter's if its covariance says so. A broadcast is a witness only if no filter has been at it (`isBareFix`).
Any site takes on the lag of another's track of its vessel (`follow.go`), since it cannot both agree with that and be right. It is cleared once its tracks, pooled, lie well apart from the lagging ones, or on the side to which those slip.

**Cost.** `bay`, `echo` and `patchy` change by 0.0001 at most in area and error. With the cover for a framed radar (T-41), `patchy+mixed` has 3% more area. Such a ring is as wide as a nameless one.

**Attacked.** Beside eight rings of 3 and 8 ships, and five kinds of follower, 1 of 80 runs now misses, with 98.4% inside. The worst ANEES of the others is under 1.
An honest radar that a slow ring hardly leaves is not cleared, and has up to four times the sigma that it had. 153 small honest coasts from seed 71001 have 0.1% more area.

**What cannot be detected.** A loop is known only once it has slipped, so its follower is believed for the first 10 to 20 s of a picture.
A site that filters an honest relay's tracks again, and claims more than they do, reads up to 2.1. If nothing else sees those vessels, it gives the reports of a sharp radar that the relay passes on with a margin.

**Tests.** `TestASlowRingIsNotBelievedForNamingItsShips`, and those of `follow_test.go`.
