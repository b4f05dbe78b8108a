# A-16 After the clocks were once ahead, no sign-in worked

**How it showed.** One sign-in was made with the clock 30 days ahead. Later ones were confirmed, and then got 401.

**Cause.** The table took the time from its newest credential, and refused to enter a sign-in that had expired by then.

**Fix.** It enters every one. It forgets only those that have expired both by a credential's time and by the machine's clock.

**Cost.** None.

**Test.** `TestSigningInWorksAgainOnceTheClockIsRight`, `TestASignInFromTheFutureCostsNoOther`.

**Attacked.** The clocks were set right with no restart. Sign-ins from before and after worked at a replica and a gateway, and one that had been signed out stayed so.
But the one that was made while they were ahead would have lasted for 30 days more than its hours. A sign-in that is dated over an hour ahead is now refused.

**Attacked** again. That test fails without the refusal. The refused sign-in does work for its own hours once its date comes, unless it has been revoked.
