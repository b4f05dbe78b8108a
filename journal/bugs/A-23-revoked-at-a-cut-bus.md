# A-23 A node whose bus alone was cut never heard of a revocation

**How it showed.** A node held a sector, and no replica of the credentials. With its bus cut and its log port working, it went on accepting a site's scans for as long as they kept coming. Revocations reach such a node only by the bus.

**Cause.** A node that is cut off honours the tokens that it knows, since it can then log nothing. This one could: records and their confirmations do not travel on the bus.

**Fix.** A node is deaf while its polls go unanswered, it has no replica of the credentials, and it hears too few others. If its logs still take records after 3 s of that, it answers 503 to every token and ends its streams (`node/hearing.go`).
A node that is wholly cut off takes no records, so it still answers for the past.

**Cost.** Such a node serves nobody until its bus is back. It was already not ready, and showed no live picture.

**What stands.** A node whose bus reaches most nodes, and not the credentials' replicas, takes those to be down, and honours the tokens that it knows.

**Test.** `TestARevokedTokenStopsAtANodeWhoseBusAloneIsCut`.
