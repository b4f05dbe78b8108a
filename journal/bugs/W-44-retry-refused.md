# W-44 A true retry could get 409, though its write was saved

**Found by** the tester of the clients.

**How it showed.** About one write in 135 that was sent again after its node had paused was refused, as if its key were another request's.

**Cause.** An act that is logged between a second and its cut has a receipt in that cut, but is not yet in the book. The desk took that for another kind of act.

**Fix.** Such a retry gets 503, and the next gets the first answer.

**Cost.** None.

**Test.** `TestARetryThatMeetsItsFirstTryIsNotRefused`. It failed first.
