# C-200 "Renew it" cost a signed-in operator the desk

**Found by** an independent test of the clients, in a browser.

**How it showed.** If the provider refused a renewal, the desk gave way to the sign-in page, though a reload brought it back. If the provider was down, the tab ended on an error page. After a renewal, signing out left the old token good.

**Cause.** The desk's own tab went to the provider, and the new token overwrote the old.

**Fix.** The provider opens in a second window, which passes its answer back. The desk works throughout, shows a failure in its notice, and revokes the token that it has replaced.

**Attacked (C-250).** Revoking the old token signed out a tab that had been duplicated for a second screen. Such tabs now get the new one. With the page's node down, renewing opens a second desk at another node, and each has its own sign-in to end.

**Cost.** The browser must allow that window. The notice says so if it does not.

**Test.** "a renewal that fails leaves the desk at work…" in `console/tests/people.spec.ts`, with a real provider.
