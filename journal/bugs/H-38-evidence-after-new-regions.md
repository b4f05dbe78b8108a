# H-38 After `sites_per_region` was lowered, genuine evidence was called false

**Found by** the tester of the operator's tools.

**How it showed.** `verify --evidence --cluster` passed a signed export, and after the change refused it as it would a forgery.

**Cause.** It paired the file's pictures with the cluster's, line by line. But history deals its stored tracks out to today's regions.

**Fix.** If that fails, it compares whole seconds: every track must round to a stored one, and none in the area may be missing. The reports must be the same, in any order.
As after an upgrade, the file then passes only with the signature of a key that is still good.

**Cost.** Only that signature vouches for the regions' names, and that no track outside the area is missing. To refuse a forgery can take one more pass.

**Test.** `TestEvidenceIsComparedAfterTheRegionsAreCutAnew`, with five kinds of forgery. It failed first.
