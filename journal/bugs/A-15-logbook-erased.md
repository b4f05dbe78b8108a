# A-15 A viewer could erase the logbook

**How it showed.** By signing in 285 times and asking `/v1/me` with each token, a viewer pushed an administrator's change out.

**Cause.** Each credential had a ration of entries, and each sign-in is a new credential.

**Fix.** Rations of entries, reads and exports go by the person. One person may sign in 500 times at a node, and then once a minute.

**Cost.** None.

**Test.** `TestAViewerCannotEraseTheLogbook`.

**Attacked.** Signing out had no ration, and each of many requests at once could log the same revocation. They now take turns, and only the first is logged (`TestOneSignInIsSignedOutOnlyOnce`).
The guard no longer keeps an entry for each sign-in that ever read: its counts go by the person and are dropped at 0, and full rations are swept.
