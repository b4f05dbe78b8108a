# T-25 A multiplying loop with slow links is believed (open for the slowest rings)

**How it showed.** Three radars feed each other's tracks back into their filters, 5 s late, and have done so since before the picture began. Their claims settle at 3.7 to 4.1 m.
A mesh on 20 ships read an ANEES of 1.7, with 90% inside. A ring on three ships, with sensors of 30 m, read 14, with 50% inside.

**Cause.** [The checks for loops](T-19-loop-with-no-witness.md) rested on claims that shrink, or are sharper than a satellite fix. These are neither. Their corrections are small for their covariances,
but so are those of four honest relays that intersect: 0.07 to 0.3 of what is stated, against 0.11 to 0.14.

**Fix** (`inertia.go`). The two need not be told apart. A track that claims under 7.8 m, is that smooth, and is echoed by another site, is widened by its own slip times the inertia that it would have in a loop.
Honest relays hardly slip, so they lose little. The two loops now read 0.12 and 0.46. Of five such loops of [the tests' own generator](../../internal/tracking/loop_test.go), on three seeds each, all 15 runs fell short before, with ANEES of up to 34. Now 3 do.

**Cost.** Overlapping filters that claim under 7.8 m, and are smoother than they state, are wider. Three whose echoes err half as much as they assume went from 22 to 38 m, and three whose echoes' errors last from 21 to 60 m. Textbook filters were unchanged.
On seed 1, the area over the oracle's went from 1.159 to 1.169 in `bay`, from 1.177 to 1.178 in `echo`, and from 1.149 to 1.181 in `patchy`. The dark vessels in `echo`'s strait went from 1.200 to 1.201, where the limit is 1.2.

**What is left.** Those 3 runs are one ring with links of 7 s, which reads 1.05 to 2.4, with 85 to 95% inside (1.8 to 3.6 before). Seeds 20149 and 20162 of `random` are listed under [T-27](T-27-faults-with-few-witnesses.md).
Raising the 7.8 m has not been tried, since most honest radars claim about that.

**Tried before.** A smooth filter is allowed only its share of an honest slip. That caught a ring which gives its echoes a weight of 0.3. Allowing a tenth, where a fifth is the least, gave honest relays a floor of 9 m.
Widening only while the corrections all go one way removed the cost, and most of the gain with it.

**How to avoid it.** Give the sites a `min_sigma_m` of their sensors' own error.

**Tests.** `TestALoopWithSlowLinksIsNotBelieved`, and `TestARingWithVerySlowLinksIsNotBelieved`, which is marked as expected to fail.
