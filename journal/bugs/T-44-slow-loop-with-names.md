# T-44 A slow loop was believed if its tracks bore MMSIs, or were filtered again

**How it showed.** The scripted rings of [T-25](T-25-loop-with-slow-links.md), with each ship's MMSI on its tracks, or with a receiver as one member, had an ANEES of up to 15, and under half inside.
So had a nameless ring whose tracks one more site passed on with their names. A site that filtered them again gave an ANEES of up to 59, and of up to 570 if it added noise of its own. Fast loops had that gap too.

**Cause.** A smooth site is widened only if it is a filter, and that was judged on its tracks without an MMSI alone. And whatever a receiver said with an MMSI passed for a fix, which bounded the ring's lag, and its own.
A second filter smooths away the slip that shows a lag.

**Fix.** A named track is a filter's if its covariance says so. A broadcast is a witness only if no filter has been at it (`isBareFix`).
A site beside a loop takes on its lag (`follow.go`), since it cannot both agree with that and be right. It is cleared while its tracks, pooled, lie on the side to which the loop's slip, as a true sensor's do.
Where two separate sensors see the vessel, or only one site lags, only smooth sites that are much like the loop take it on.

**Cost.** `bay`, `echo` and `patchy` change by 0.0001 at most in area and error. With the cover for a framed radar (T-41), `patchy+mixed` has 3% more area. Such a ring is as wide as a nameless one.
An honest radar that is a loop's only witness is wide until vessels turn and clear it: 20 to 90 m where it had 8 to 33. One that a slow ring hardly leaves is never cleared. `bay`, `echo` and `patchy` are as they were.

**Attacked** with followers that are late, named, unfiltered, noisier than they state, or honest at first, beside five rings of 3 and 20 ships. The first form of the fix also cleared a site for lying well apart, and passed on no lag from a site that had lost its weight:
23 of 140 runs missed, at worst with an ANEES of 93. Now 7 do. That form also let one wrong site, or a loop, widen three sound radars from 7 m to as much as 185 m.

**What the ellipse misses.** Those 7 are all on three ships, with 96% inside or more, and an ANEES of at most 1.9. A radar that begins to follow a loop is believed for some 20 s, which on a shorter run reads 3.0.
Two followers that each add their own noise pass for two sensors, and a loop that states no covariance of position with speed passes on no lag. To widen those gave honest radars sigmas of hundreds of metres.

**What cannot be detected.** A loop is known only once it has slipped, so its follower is believed for the first 10 to 20 s of a picture.
A site that filters an honest relay's tracks again, and claims more than they do, reads up to 2.1. If nothing else sees those vessels, it gives the reports of a sharp radar that the relay passes on with a margin.

**Tests.** `TestASlowRingIsNotBelievedForNamingItsShips`, and those of `follow_test.go`.

**Closed by [the bound](../bound.md).** Beside a loop that lags, a site is a witness only if the coast file calls it `independent`. In `TestARadarThatHasJustBegunToFollowARingIsNoWitness`, every ship that is outside its ellipse is `unchecked`, and none is outside its bound.

**Second reader.** Both of the follower's old cases are in `follow_test.go`, with the same ring, noise and limits, and neither is marked.

**A new follower's ellipse** had an ANEES of 5.6, and 91% inside. Until its ships turn it gives an honest radar's reports, so it stayed cleared.
Now only a site that the coast file calls `independent` is wholly cleared. Any other that may be following keeps 2% of the variance of the loop's lag, in its position only ([W-620](W-620-late-collision-beside-a-loop.md)).
Of 18 other followers, beside two rings on 3 to 12 ships, six broke promise 5, at worst with an ANEES of 9.8. Now none does. `TestARadarThatHasJustBegunToFollowARingLeavesTheEllipsesHonest` holds that.
To forget a site's lead three times as fast only brought the ANEES to 3.7.

**That costs** an honest radar which is a lagging loop's only witness a seventh of the loop's sigma, up to 420 m, for as long as the loop lasts.

**What is left** are faults that no report shows, such as two radars that are out alike. They are listed as [T-27](T-27-faults-with-few-witnesses.md).
