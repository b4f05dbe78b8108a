# A-2 A revoked token went on working at a node whose log stood still

**How it showed.** With its disk full or its log port cut, a node still served a viewer, took a scan and issued a token, ten seconds after those credentials were revoked.

**Cause.** A node that holds the credentials' log read only its own replica, and never asked how fresh that was.

**Fix.** Every node now polls the log's replicas four times a second (`credential/poll.go`). It sends 64 sums of its table, and gets the parts that differ, so a poll does not depend on a place in the log.
What a node may do when polls go unanswered is in `news.go`: it honours known tokens for reads and scans, since a sector must work while that log has no majority. A node that wakes from a pause waits up to 2 s for a poll first.

**Cost.** A new message, `credential.poll`, with a signature from each replica. The old one is still answered, and asked for revocations, so that nodes can be upgraded in any order.
While most of that log's replicas run the old program, an upgraded node without a replica answers 503 to a newly issued token.

**Test.** `TestARevokedTokenStopsAtANodeWhoseLogStandsStill`.

**Attacked.** With 1, 2, 3 and 5 nodes, and 1, 2, 3 and 5 replicas, a node or gateway that was killed was ready again within 2 s, also with a minority of the replicas paused. The credentials' log was moved twice, and polls went on.
The race detector found nothing in the nodes under the tests of A-4, A-5, A-12 and A-14. A node without a replica of that log whose bus alone was cut never heard of a revocation (A-23).
