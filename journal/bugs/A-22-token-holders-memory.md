# A-22 Whoever has a good token can still take a node's memory

**This bug is open.**

**How it showed.** On a node of some 68 MiB, with a viewer's token:

| Connections | Peak |
| --- | --- |
| 60, each with 249 unread requests whose headers are too long | 1,200 MiB |
| 60, each with 249 whose headers are just short enough | 373 MiB |
| 16,000, each with one unread answer | 901 MiB |

The first is 19 MiB for each connection, so nothing but the machine bounds it. Without a token, 2,048 connections with one such request each made it 386 MiB, which is above the aim of 256 MiB too.

**Cause.** A connection that has shown a token is no longer read one request at a time (see A-1), and the server answers these requests itself, where nothing charges them. A connection costs some 50 KiB, and is only counted.

**What was considered.** To pace every connection would close a site's whenever one of its requests reaches no handler, as when it is given up while it waits. That happens under overload, when it would hurt most.
A fix must tell those from the server's own answers, which the standard library does not report. None was tried.

**What to do.** Revoke the token, and restart the node. A proxy in front that speaks HTTP/1.1 to the nodes keeps such requests from them.

**Test.** `TestAViewerCannotTakeANodesMemoryWithHeadersThatAreTooLong`, which is marked as expected to fail.
