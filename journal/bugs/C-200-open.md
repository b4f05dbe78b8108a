# C-200: "Renew it" costs a signed-in operator the desk, and leaves sign-ins behind (open)

**PROMISE and SECURITY, weight 2.** PC9: those signed in carry on while the provider is down.

**Steps.** `C-200.py PROGRAM`, with `C-200.mjs`: Chromium and a mock provider. Sign in with under an hour left, and press "Renew it".
**Got.**
1. The provider returns `error=temporarily_unavailable`. The desk is replaced by the sign-in page, though the sign-in is good for 50 minutes more. It looks signed out, but **whoever reloads gets the operator's desk.** 2 runs of 2. Control, where the renewal works: the desk returns.
2. `--down`: the provider is down. The tab ends on the browser's error page, with no picture or alerts.
3. After a renewal that works, "Sign out" revokes only the new token. The old still got 200. Seen once, in the control.

**Cause.** (1) `console/src/main.tsx`, `resume`: a throw in `finishSignIn` skips the stored token, and keeps it. (2) `GET /v1/sign-in` answers from the cached discovery, and the page leaves. (3) `enter` overwrites the old token without revoking it.
**Fix.** Renew in a second window, fall back on the stored token with a notice, and revoke the token that is replaced.

Found by an independent test of 18c5b366. Its script is not in the project.
