# A-5 A node that was behind denied a good token

**How it showed.** A site got a new token while one node could not follow the log. That node answered 401, and 404 to its revocation.

**Cause.** "Not in my table" was taken for "does not exist".

**Fix.** An unknown token or id waits for the next poll (see A-2), and gets 401 or 404 only if most replicas have answered without it. Otherwise it gets 503. All who wait share a poll, and nothing is logged.

**Cost.** An unknown token is refused up to 20 ms later. Guesses can raise the polls to 50 a second.

**Test.** `TestANodeThatIsBehindDoesNotDenyAConfirmedCredential`.

**Attacked.** In five shapes of cluster, 300 tokens were issued, six at a time, and each was used at once at another node. None was refused.
