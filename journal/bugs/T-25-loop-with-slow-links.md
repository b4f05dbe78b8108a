# T-25 A multiplying loop with slow links, whose claims stay at about 4 m, is believed (open)

**How it shows.** Three radars feed each other's tracks back into their filters, 5 s late, and have done so since before the picture began. Their claims settle at 3.7 to 4.1 m.
A mesh on 20 ships reads an ANEES of 1.7, with 90% inside. A ring on three ships, with sensors of 30 m, reads 14, with 50% inside. With a fourth radar outside the loop, and two ships, the mesh read 2.5.
Of 171 loops of [the tests' own generator](../../internal/tracking/loop_test.go), with many gains, delays and filters, 13 fell short after their first 20 s. Ten of those had an ANEES under 1, and 96.2 to 98.4% inside. The worst read 9.3. Loops whose tracks diverge by kilometres were not counted: many of their vessels are not shown. Seeds 20149 and 20162 of `random`, with loops on five or six vessels, have 95.5 and 97.3% inside; they have not been traced.

**Cause.** [The checks for loops](T-19-loop-with-no-witness.md) rest on claims that shrink, or are sharper than a satellite fix. These are neither. Their corrections are small for their covariances,
but so are those of four honest relays that intersect: 0.07 to 0.3 of what is stated, against 0.11 to 0.14.

**What was tried.** A smooth filter is now allowed only its share of an honest slip. That caught a ring which gives its echoes a weight of 0.3 (from 3.3 to 0.3), and took the ring above from 22 to 16.
Allowing a tenth, where a fifth is now the least, took it to 8, but gave the honest relays a floor of 9 m. What is left to try is the direction of the slip: a loop's goes the way that its velocity has been changing.

**How to avoid it.** Give the sites a `min_sigma_m` of their sensors' own error.

**Test.** `TestALoopWithSlowLinksIsNotBelieved`, marked as expected to fail.
