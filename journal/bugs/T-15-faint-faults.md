# T-15 A site that understated a little, with few vessels or no witness, was believed

**How it showed.** On `few-understated`, seed 11, a radar understates 2.5 times on a coast of eleven vessels: the ANEES was 1.1, and 96.8% lay inside.
On seed 511 the only receiver claims 1.2 m, and 94.9% did. On `lone-understated`, seed 7, the only radar gave 1.95 and 90.6%.

**Cause.** The slip must allow for every honest way of making a track, so its limit is about three times too loose for any one. The other radars are vaguer than the claim, and eleven vessels give the audit too few samples.

**Fix** (`surprise.go`). Each echo is a sample. A Kalman filter is known by the fixed ratio of its corrections of speed and of position, and their variance must then be just what its covariance came down by.
Honest filters of our makes read 0.6 to 1.13 of that, and the two radars above 2.2 and 2.3. Any other site is held to two independent errors. The site is multiplied by what it reads.
A receiver that is caught, or claims under half of the least variance that is believed of it, has its fixes taken for ordinary ones. And claims that shrink are not followed ([T-19](T-19-loop-with-no-witness.md)).

**Tried before.** A tighter limit on the slip doubled the area of honest textbook sites. A cap on each sample that grew with the factor let a few reused labels condemn an honest camera.

**Cost.** None was seen on honest coasts. An honest receiver that claims under 1.4 m, on a quiet coast, is held at 4 m. A lesson has one more field.

**What cannot be told.** With no witness, a site that is no Kalman filter, whose errors last, and that has always understated up to about three times. An honest site whose errors change three times as fast sends reports of just the same kind.

**Tests.** `TestASiteThatUnderstatesALittleOnAQuietCoastIsCaught` and `TestClaimsThatShrinkAreNotBelievedForASecond`.

**Attacked** with white noise of the stated size, errors that last, rounded positions, true claims of 1 to 3 m, and cautious trackers, from one site and from three. None lost a vessel by this fix. An honest receiver that claims 2 m was shown at 2.8 m, with the allowance for hulls.
