# A-23 A node whose bus alone was cut never heard of a revocation

**How it showed.** A node held a sector, and no replica of the credentials. With its bus cut and its log port working, it went on accepting a site's scans for as long as they kept coming. Revocations reach such a node only by the bus.

**Cause.** A node that is cut off honours the tokens that it knows, since it can then log nothing. This one could: records and their confirmations do not travel on the bus.

**Fix.** A node is deaf while its polls go unanswered, it has no replica of the credentials, and it hears too few others. If its logs still take records after 3 s of that, it answers 503 to every token and ends its streams (`node/hearing.go`).
A node that is wholly cut off takes no records, so it still answers for the past.

A node that hears enough others to go on, and not most of the credentials' replicas, puts its poll to every node. Each answers with the revocations that it knows, so they travel by any path (`credential/poll.go`).

**Cost.** A deaf node serves nobody until its bus is back. It was already not ready, and showed no live picture.
The poll has a new field, `to_all`, which older programs pass over. While those replicas are away, each node signs an answer to every other four times a second.

**A sector that is cut off whole.** If most of a sector's replicas were cut off together from every node that knew of a revocation, they honoured the token, though the revocation had been confirmed.
They cannot tell that from the others' being down: in both cases they get the same messages, and in one they must go on. So nothing that they do can mend it, and it was the confirmation that was wrong.
A revocation is now confirmed only once most replicas of every sector have it (`credential/spread.go`). Any majority that goes on afterwards has one of those in it. Until then the answer is 503, and names the sectors.
The revocation is logged all the same, and is in force at every node in reach. A node of an older program cannot say what it has, and counts if it is still heard after 2 s.

That costs each revocation one more poll, or 2 s during an upgrade. While most nodes of some sector are down, none is confirmed. No sector stops for it.

**Tests.** `TestARevokedTokenStopsAtANodeWhoseBusAloneIsCut`, `TestARevocationReachesANodeByWayOfOthers`, `TestARevocationIsNotConfirmedWhileASectorCanGoOnWithoutHearingOfIt`, `TestANodeWithoutAReplicaIsBelievedOnlyOfRevocations`.

**Attacked.** One of five nodes was cut from the credentials' replicas alone. Ten seconds after their revocation it still served a viewer and let an operator through. The poll to every node mends that.

A gateway that was paused for 1 to 8 s answered all 200 requests that came just before and after it woke, and none with 503.

**Attacked.** Reading the confirmation found two holes, and both are mended (`TestARevocationHasSpreadOnlyOnceEveryMajorityHasANodeThatKnowsOfIt`).
Any node that was still heard after 2 s counted as told, though it might itself hear nothing. Now only an older program does: a new field in beats, `Testifies`, tells them apart.
And while two replicas were moving, the newcomers made the majority seem larger, so the two that were leaving could go on untold.
During an upgrade from bd2a8d3 a revocation was confirmed in 3.4 s, and during a move in 0.4 s, and every node then refused the token. With a sector down the answer was 503, and the four live nodes refused it.

**Attacked.** Only majorities were waited for, so a gateway honoured a token just after the confirmation: one of bd2a8d3 in 6 tries of 8, and one of this program in 8 of 8.
The confirmation now waits until every node in reach says that it knows, or for 2 s. Neither gateway then honoured any (`TestAGatewayRefusesATokenOnceItsRevocationIsConfirmed`).
That costs up to a quarter of a second with gateways, and 2 s while any node runs the older program or has just died. A revocation that the older program itself confirms still waits for nobody, and nothing here can change that.
