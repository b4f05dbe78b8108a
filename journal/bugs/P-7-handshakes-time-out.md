# P-7 In three fault runs on a busy machine, the nodes did not find each other again

**How it showed.** TLS handshakes between the nodes kept timing out until the load ended, and pictures stopped for up to 151 s. No acknowledged report was lost.
[The list of runs](../promise-runs.md#earlier-runs) has them.

**Cause.** The fault runs' own proxy. It carried no byte of a connection until it knew which node had opened it, and for each one it went through all the open files of all the nodes.
In a stall the nodes hold thousands of sites' connections, and five nodes keep about 90 connections to each other under way. Once the searches took longer than a handshake may, 5 s on the bus, each timeout brought another search, until the sites left.
We had suspected the read of `/proc/net/tcp`, but that took 20 to 40 ms, and was already shared. This is how long the slowest of 90 connections waited for its first byte, on 2 cores:

| sockets open in the nodes | before | after, while some link is cut |
| --- | --- | --- |
| none | 0.6 s | 0.06 s |
| 2,000 | 1.5 s | 0.15 s |
| 8,000 | **6.0 s** | 0.27 s |

**The nodes do not do this by themselves.** Each keeps one attempt for each connection that it wants, with a pause between them, so timeouts bring no more work. We let five nodes with no proxy and no load run for
only 2 ms in every 2 s, and then in every 8 s, for 30 s each time. They logged 17 and 18 failed handshakes, and none afterwards, and all were ready within a second of being left alone.

**Fix.** Connections that wait together share one search (`faults/callers.go`). While no link is faulty, no byte waits for it.

**Cost.** None. The service has not changed.

**Tests.** `TestConnectionsThatComeTogetherShareTheSearchForTheirCallers`, `TestOnASoundNetworkNoHandshakeWaitsUntilItsCallerIsKnown` and `TestANewConnectionCarriesNothingOverACutLink`.
The three runs were not repeated on so overloaded a machine.

**Attacked.** Nine nodes on four cores, as in one of those runs, still had handshakes time out. The proxies then held every byte for 0.3 to 1.9 s, on connections that were long since made, and the nodes did make that worse by themselves.
That is [P-8](P-8-timeouts-shorter-than-the-links.md), which is fixed.
