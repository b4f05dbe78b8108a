# A-16 After the clocks were once ahead, no sign-in worked

**How it showed.** One sign-in was made with the clock 30 days ahead. Later ones were confirmed, and then got 401.

**Cause.** The table took the time from its newest credential, and refused to enter a sign-in that had expired by then.

**Fix.** It enters every one. It forgets only those that have expired both by a credential's time and by the machine's clock.

**Cost.** None.

**Test.** `TestSigningInWorksAgainOnceTheClockIsRight`, `TestASignInFromTheFutureCostsNoOther`.
