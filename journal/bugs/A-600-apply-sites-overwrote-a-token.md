# A-600 `apply-sites` overwrote the token that `init` had given a site

**Found by** an independent test of [A-545](A-545-init-replaced-a-new-sites-token.md)'s fix, which brought it.

**How it showed.** A site was added by `init`, and then by `apply-sites`. After the next `init` and a restart, its first token got 401.

**Cause.** `apply-sites` replaced that token in `tokens.json`, from which `init` writes the nodes' folders.

**Fix.** It keeps a token there only for a site that has none.

**Test.** The second half of `TestInitKeepsTheTokenThatApplySitesGot`.
