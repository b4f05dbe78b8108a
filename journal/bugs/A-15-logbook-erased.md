# A-15 A viewer could erase the logbook

**How it showed.** By signing in 285 times and asking `/v1/me` with each token, a viewer pushed an administrator's change out.

**Cause.** Each credential had a ration of entries, and each sign-in is a new credential.

**Fix.** Rations of entries, reads and exports go by the person. One person may sign in 500 times at a node, and then once a minute.

**Cost.** None.

**Test.** `TestAViewerCannotEraseTheLogbook`.
