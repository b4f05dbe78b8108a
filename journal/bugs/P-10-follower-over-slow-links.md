# P-10 Over links of 300 ms, a follower that had fallen behind never became ready again

**Found by** the tester of the promises.

**How it showed.** It stayed `catching_up` for as long as the links were slow, in 4 runs of 4.

**Cause.** A replica had to come within 700 ms of the present. A follower hears of a commit a round trip and a half after its stamp.

**Fix.** That limit follows the round trip, up to 1.8 s.

**Cost.** Over such links a replica serves while it is that far behind, as one that was already current did.

**Test.** `TestAFollowerCanCatchUpOverSlowLinks`.
