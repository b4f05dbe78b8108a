# Sites on long and thin links

**Outcome.** The client leaves a silent node only once a probe by another path has been answered. It limits the scans under way only after one has taken 10 s. The agent has no such logic of its own.

**The problem.** Links are up to 8 s late. The agent gave a scan 2 s and kept four under way, so from a round trip of 2.2 s it never had a verdict.

One TTM a second, default flags, TLS, and a proxy that only delays. One run of 112 s, of which 60 are counted:

| round trip | accepted before | now | stored at the end, before | now |
| --- | --- | --- | --- | --- |
| 1.6 s | 60 | 60 | 2 | 2 |
| 2.2 s | 30 | 60 | 112 | 2 |
| 4 s | 29 | 60 | 112 | 4 |
| 6 s | 18 | 60 | 112 | 6 |
| 8 s | 19 | 60 | 112 | 8 |

When its address went silent on a quick link, an agent's worst scan was logged after 1,083 to 1,085 ms before, and 1,075 to 1,079 ms now (three agents each).

## When to leave a node
- *An estimate of the round trip, as TCP keeps.* Not built. There is none at the start, and it is wrong when the link changes.
- *Send the scan to a second node, and let both run.* Not built. It doubles the traffic of a link that is already full.
- *Probe the other nodes, then all nodes over new connections.* Chosen. To move helps only if some other path works, and that probe gives the round trip of this moment.
  Bytes heard, and on Linux bytes acknowledged, count as life. After 30 s of total silence an attempt ends anyway.

## How many at once
The old window closed when answers slowed, which a link that varies from 1 to 8 s does all the time. The new one reacts only to a scan that is too slow to count.
In the model of `client/window_test.go`, on a link with room for 228 scans of 600:

| on such a scan, keep what the link carries in | scans that count |
| --- | --- |
| 5 s | 115 |
| 5 s, and grow to at most twice what is in use | 115 |
| 2.5 s | 221 |

We first blamed growth beyond use, wrongly. The window doubles once before it sees a queue, and twice 5 s is too slow again.

## What else failed
At 8 s the new client first got 0 of 20 scans through. Behind a proxy that accepts at once, a TLS handshake takes the node one and a half round trips, and it allowed 10 s. It now allows 15,
so an unfinished request head can also hold a connection for 5 s longer.

Not measured: real packet loss, and a full coast under overload.
