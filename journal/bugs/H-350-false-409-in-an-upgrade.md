# H-350 In a rolling upgrade, a saved acknowledgement's retry got 409

**Found by** a tester of rolling upgrades. No release had it.

**How it showed.** An upgraded node answered an acknowledgement with 503, and an old node saved its retry. The upgraded node then said that its `Idempotency-Key` was used for another request, 16 times of 16.

**Cause.** The first try claimed the key in the directory, with digests of the request and of the credential. The old node logged the act without the second.
The next retry found that act, and `KeyIsTaken` compared it with the claim's whole text.

**Fix.** A claim is compared by `Act.Retries`, as an entry is. That allows an act without a credential's digest.
On three real nodes the last retry now gets 200, 16 times of 16, from each of 18c5b366 and 20d1e383.

**Cost.** None. Another request with the key, or another caller's, is still refused.

**Test.** `TestAClaimedKeyIsTakenOnlyForAnotherRequestOrCaller`.
