# Sites on long and thin links

**Outcome.** The client measures the link's round trip, and allows for it wherever it waits. It leaves a silent node only once a probe by another path has been answered. Scans share a connection unless that would hold them up. The agent has no such logic of its own. [The second design](#the-second-design-real-tcp-and-large-sites) is today's.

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

## The second design: real TCP, and large sites
All of the above was measured with one target, behind a proxy. With 500 on real TCP, the client took slow start for a full link, and the link's time for a node's silence (E-150 to E-160).

- **One round trip** (`client/link.go`): the least that any answer has taken. Only a probe that has the link to itself raises it, or a full link would pass for a long one.
- **Probes are the way out.** The next node's connection is kept warm by them, all requests leave a dead node together, and a new connection that answers replaces the old ones.
- **Scans go apart,** one to a connection as a plain client's do, from a round trip of 5.5 s; from 1.8 s with over 32 kB in a round trip; or when TCP holds back that much with no queue.
- **The window** closes while a scan is overdue, allows for slow start, and ignores a scan that a later one has overtaken.
- **Calls** have their own connection, and [clear a jammed link](bugs/E-312-call-on-a-jammed-link.md).
- **Turns** are for near sites, and for a far site's third refusal.

Scans accepted of 160, from the agent's start, over CUBIC with a queue of 3 s. An outage begins at 80 s. Each figure is one run. The plain client posts each scan once, on an idle connection or a new one; its scans were up to a fifth smaller.

| round trip, s | kbit/s | targets | loss; outage | before | plain | now |
| --- | --- | --- | --- | --- | --- | --- |
| 8 | | 1,000 | | 26 | 128 | 116 |
| 8 | | 500 | 2% | 4 | 90 to 93 | 107 |
| 8 | | 500 | 15 s | 3 to 6 | 112 to 114 | 112 |
| 8 | 64 | 100 | | 64 | 136 | 131 |
| 6 | 128 | 200 | | 108 | 142 | 145 |
| 4 | | 1,000 | 15 s | 65 | 118 | 116 |
| 4 | | 500 | 5% | 7 | 114 to 127 | 136 |
| 4 | | 200 | 3% | not run | 138 | **106** |
| 4 | 256 | 500 | 1%; 15 s | 20 | 115 | 131 |
| 4 | 64 | 200 | 15 s | 68 to 93 | 82, 84 | **44 to 64** |
| 4 | 64 | 150 | 15 s | 80 to 94 | 115 | **79 to 92** |
| 2 | 64 | 200 | 1%; 15 s | 97 to 113 | 100 to 128 | **63 to 105** |
| 0.6 | | 1,000 | 5% | not run | 159, 160 | 155 |
| 0.6 | 256 | 500 | 1%; 15 s | 141 | 149, 150 | 144 |
| 0.6 | 64 | 200 | 2%; 30 s | 106 to 122 | 88 to 104 | 87 to 124 |
| 0.6 | 64 | 1,000 | | 6 to 20 | 0 | 13 to 23 |
| 0.05, then 8 | | 500 | | 111 | 130 | 115 |

The rows in bold are [still open](bugs/K-37-nearly-full-long-links.md).

What failed on the way:
- *Going apart, with the old window and failover.* 8 of 160 at 8 s with an outage. One lost packet closed the window, and one 503 left every warm connection.
- *Going apart from 1.8 s, whatever the size.* 41 at 64 kbit/s and 2 s. Up to 60 connections' handshakes overflowed the queue.
- *Going back to one connection once TCP saw a queue.* 84 to 91 there, but an outage looked like a queue too. Going by the site's size needs no such memory.
- *Not widening the window while TCP saw a queue.* No gain on the nearly full links, and 9 to 11 on the overloaded one.

Not measured: a full coast under overload, and `make outages`, whose sites are plain ones.
