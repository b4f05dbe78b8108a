# L-20 A data race in the bus failed the log's tests now and then

**How it showed.** One run of `TestARefusedCertificateLosesItsConnectionsAndGetsNoMore` on busy cores reported a race, and so failed every test beside it.

**Cause.** To end a revoked peer's connections, the bus reloads its options. NATS then sorts the list of routes in place, while a goroutine that is still dialling reads it.

**Fix.** The routes are given in that order, so the sort moves nothing.

**Cost.** None.

**Test.** `TestAReloadFindsTheRoutesInItsOwnOrder`.

**Attacked.** Twelve runs of the test that had failed, with the race detector on two busy cores, all passed.
