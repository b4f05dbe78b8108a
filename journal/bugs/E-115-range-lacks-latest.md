# E-115 `?from_ms=` leaves out `latest`

**Found by** an independent test of the inputs.

**How it showed.** A beacon that had since got a fix was listed at its site.

**Cause.** Only the plain list read the open alerts' state.

**Fix.** Every list without `at_ms` does.

**Test.** `TestAListOfARangeSaysHowAnOpenAlertStands`.
