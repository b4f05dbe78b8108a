# T-15 A site that understates a little, with few vessels or no witness, is believed (open)

**How it shows.** On `few-understated`, seed 11, a radar understates 2.5 times on a coast of eleven vessels: the ANEES is 1.1, and 96.8% lie inside.
On seed 511 only 94.9% do. On `lone-understated`, seed 7, the only radar gives 1.95 and 90.6%. A `min_sigma_m` for the site limits the harm.

**Cause.** An honest Kalman filter slips up to twice as much as our simulator's timid ones do, so the slip cannot tell such a site from an honest tracker of another make.
The other radars are vaguer than its claim, and eleven vessels give the audit too few samples.

**What was tried.** A limit on the slip that took no account of errors that wander doubled the area of honest textbook sites. Pooling a few vessels for half a minute did not catch it, nor did counting each second as a new sample, which is now done.

**Test.** `TestASiteThatUnderstatesALittleOnAQuietCoastIsCaught`, marked as expected to fail.
