# L-108 No gateway could join a single node

**Found by** an independent test of the log.

**How it showed.** The gateway said for ever that n1 was silent.

**Cause.** A lone node opened no port for the bus.

**Fix.** It listens. If it cannot, it warns and runs as before, so that no upgrade stops it.

**Test.** `TestAGatewayJoinsASingleNode`.

**Cost.** One more open port, behind mutual TLS.
