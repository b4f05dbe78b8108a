# T-25 A multiplying loop with slow links was believed

**How it showed.** Three radars feed each other's tracks back into their filters, 5 to 15 s late, and have done so since before the picture began. Their claims settle at 3 to 14 m, as an honest radar's may.
Of 36 such rings of the tests' own generator (`internal/tracking/loop_test.go`), 23 missed promise 5, with ANEES of up to 12 and as little as 44% inside.

**Cause.** [The checks for loops](T-19-loop-with-no-witness.md) rested on claims that shrink, or are sharp. These are neither. Their corrections are small for their covariances, but so are those of honest relays that intersect.

**Fix** (`sluggish.go`). Corrections and slips are pooled over a site's tracks and about a minute. Honest relays are smooth because they average noise away, so they slip little: 0.2 to 0.3 of what a filter may.
The rings slip 0.35 of it or more. A smooth site that slips so, or that claims under 6 m, has each track that another site echoes widened by its rate of slip over its *measured* gain. That is how far it is behind its own echoes, whatever its sensor.
A new site has had no time to slip, so for 40 scans its smoothness alone counts.

35 of the 36 rings now read under 0.8. Five have under 98.5% inside, nearly all from their first seconds, which are listed under [what cannot be detected](../../docs/fusion.md#what-cannot-be-detected).
The worst has links of 15 s and sensors of 50 m, and reads 4.1 over a run for its first 30 s.

**Cost.** Honest relays that are smoother than they state are wider for their first 40 s, and for good if they claim under 6 m: 42 m in place of 26 m in the tests' generator. Textbook filters are unchanged.
The simulator's honest coasts paid less than for the first fix, which this replaces.

**Tried before.** Assuming a sensor of 70 m for every smooth track that claimed under 7.8 m missed the vaguer rings. Allowing a smooth filter a tenth of an honest slip gave honest relays a floor of 9 m.
Widening only while the corrections all go one way lost most of the gain, and so did asking every site to slip first.

**Attacked** with honest radars whose errors only wander, slowly, under a filter's covariance. They are smooth and slip too, and were widened from 10 m to 327 m.
A site must now be a filter or be distrusted, unless it claims under 6 m, and no gain is taken for less than a sensor of 60 m would give. See `TestSmoothTracksThatAreNoFiltersAreNotTakenForALoop`.

**Tests.** `TestALoopWithSlowLinksIsNotBelieved`, `TestARingWithVerySlowLinksIsNotBelieved` and `TestSlowRingsOfEverySortAreNotBelieved`.

**Attacked again** with an honest relay that intersects two or three textbook filters. It was never overconfident, and with three it had about a tenth more area than on aabb038. Nameless copies of fixes fared worse: see [T-36](T-36-honest-fixes-widened.md).
