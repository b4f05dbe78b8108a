# A-603 A repeated `apply-sites` succeeded, and left the new site without a token

**Found by** an independent test of A-545's fix.

**How it showed.** `apply-sites` failed while the new site's sector was down, and said to send it again. The second run printed nothing and succeeded, but the site had no credential.

**Cause.** The first token is issued only once the sector has confirmed. The sector's courier later put the saved site in force, so `GET /v1/coast?sites=settled` listed it, and the command skipped it. A failure to issue the token had the same effect.

**Fix.** A site that has never had a credential is not settled, so the command sends it again and gets the token. A revoked credential counts, so a revocation is not undone.
If the token was issued and its answer was lost, it cannot be shown again: use `credential issue`.

**Test.** `TestANewSiteIsNotSettledUntilItHasHadAToken`.

**Cost.** If the coast file lacks such a site, `apply-sites` does not list it as one that stays.
