# T-7 A receiver that understated was believed

**How it showed.** With one receiver in a loop and the other understating 2.5 to 4 times, only 93% of vessels lay inside their ellipses.

**Cause.** Receivers share one fix, so they never disagree, and radars are too vague to tell 2 m from 4. The floor on a claim followed the middle claim down within seconds.

**Fix.** No report with an MMSI is believed sharper than the vaguest receiver's fresh fix, up to 4 m. That floor halves in about 25 minutes.
If every receiver understates a little from the start, nothing can tell, and only `min_sigma_m` helps. The guide says so.

**Cost.** Receivers that really are good to 2 or 3 m are held at nearly 4 m for as long as another states that, and for some time after.

**Test.** `TestAReceiverThatUnderstatesBesideALoopIsCaught`.
