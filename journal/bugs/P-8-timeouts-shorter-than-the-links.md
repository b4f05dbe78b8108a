# P-8 Over slow links no leader lasted, and the nodes kept ending their connections

**How it showed.** `coastpic faults --seed 2931 --clusters 1 --faults 5 --sectors --scenario borders --nodes 9`, on four cores. Pictures stalled for up to 108 s, with 880 elections, until the load ended. It did so again when we repeated it.

**Cause.** The run's proxies share a process with its load, and that was short of cores. We measured 0.3 to 1.9 s for a round trip through them. Any congested network would do the same, and three fixed timeouts were shorter than that.
1. **A leader resigned after 300 ms without a majority's answer,** so each resigned before its first.
2. **A node that started waited 400 ms for the others' clocks,** so it could not learn the time.
3. **A connection was ended after 2 s of silence.** A new one takes several round trips and a handshake, which timed out in turn, and made the proxies slower still.

With 300 ms on every link, three idle nodes that were restarted were not ready after 90 s.

**Fix.** Each node times the answers to its questions about the clock (`log/roundtrip.go`).
- A log's patience is at least four round trips of its best placed replica, and the leader's grows with it. One replica with slow links is replaced as before.
- A node waits two round trips for the clocks. A slow reading can only put it behind.
- From 250 ms on, and until a new node has measured its links, connections may be silent five times as long. While a node's links are slow, it hands a lead only to one whose own are quick.

The same run then kept every promise but the deadlines. It had 35 elections, and every node was ready again within half a minute of each fault. The machine's other work differed between the runs. Its deadlines still need more cores ([P-5](P-5-deadlines-need-cores.md)).

**Cost.** While all links are slow, a dead leader is replaced after up to 6 s, and a dead connection after 8 to 10 s. A leader whose followers' beats are late resigns after up to 525 ms, not 300. A new field in beats.

**Test.** `TestOverSlowLinksLeadersLastAndANodeThatStartsLearnsTheTime`, `TestASlowLinkThatPausesKeepsItsConnections` and `TestPatienceFollowsTheBestPlacedReplicaAndNoSinglePause`.

**Attacked.** By reading. No read and no commit rests on a timeout, so safety cannot suffer. A pause gives one slow sample, which the median of five passes over, and a log's patience follows its best placed replica.
A node whose own links alone were slow handed over no lead, even with a slow disk or a broken link. Now it does, if the heir's round trip is under 50 ms (`TestANodeWithSlowLinksOfItsOwnStillHandsItsLeadsOver`).
A timer that was set while all links were slow ran out at that length, which after three failed elections is up to 24 s. That could not delay a later failover, since each heartbeat sets it anew, but it could delay the election at hand.
It is now cut to four times the present patience (`TestAnElectionWaitsNoLongerOnceTheLinksAreQuickAgain`).
