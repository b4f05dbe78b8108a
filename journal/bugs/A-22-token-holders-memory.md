# A-22 Whoever had a good token could take a node's memory

**How it showed.** A viewer sent 249 requests whose headers were too long on each of 60 connections, read nothing, and took a node from 68 to 1,200 MiB. With 16,000 connections and one unread answer on each it reached 901 MiB.
A stranger's 2,048 connections made it 386 MiB.

**Cause.** Four separate bounds each counted one thing, and much was in none: a connection's own buffers, a token's open requests, and whatever Go's HTTP/2 server keeps where no handler sees it.

**Fix.** One account (`node/memory.go`) has a holder's connections, heads, bodies, requests and unread answers, in bytes. One credential or person may have 96 MiB, so may all strangers together, and all credentials ten times that.
Beyond a bound the greatest holder loses the connection that has got nowhere for longest.

- The frames show what the standard library does not report (`throttle/pacing.go`). After a request's head nothing more is read until a handler has it, or the server has answered or reset it. So a request that is given up costs a site no connection.
  Requests that the server answers itself, unfinished heads, unread bodies and queued replies to pings are counted there.
- What the greatest holder has earns the collector no room. Without that, 96 MiB grew a node by 200.
- An answer cannot be charged until it is made, so a holder has 16 in the making at each route, and 128 if they are slow. It has 64 requests under way to each other node, since each takes a file (`node/turns.go`).
- A holder's long answers are written down on a quarter of the cores (`share/cores.go`), and a search of a picture takes a turn in the node's queue. On two cores, a viewer with 1,000 searches open had made the newest picture 4.7 s old, and now 1.0 s.
  With 1,000 requests for a list of 791 KiB, a site's slowest answer fell from 1.1 s to 0.1 s.
- Reading every route found four more things that a stalled reader kept uncharged: a file of the chart, one of the 32 places for old pictures, the awaited pictures of its other regions, and 130 KiB of TLS records. The first three are gone, and the last is bounded for all together.
- Each view's stream made its own copy of a picture, so 400 honest consoles that stalled on a large one would have been cut. It now keeps 64 KiB at most.

The counts of connections, the rates of requests and sign-ins, and the gateway's allowance for scans stay as they were. They bound files, time and decoded reports, which this account does not see.

Growth of a node of 65 MiB, on four cores, with no other load, in one run each:

| one client's | MiB |
| --- | --- |
| the 30 connections of the test, with headers that are too long | 36 |
| 4,000 connections with an unread answer, or 25,000 streams, with a viewer's token | 162, 145 |
| 500 unread bodies of 1 MB with a viewer's token, or unfinished acts with an operator's | 159, 83 |
| 25,000 refused requests with a site's token | 107 |
| 2,500 connections with no token: with long heads, heads that never end, or a head behind a request | 121, 47, 146 |
| 400 connections full of pings | 87 |

Whoever has a token can use the strangers' part too. Beside the full coast some floods make the node fall behind, and it then grows by far more ([A-25](A-25-floods-beside-the-coast.md)).

**Cost.** One token now serves some 1,200 consoles at one node over TLS, where only memory bounded it. `limits.holder_bytes` raises that. Each request over HTTP/2 waits for the handler of the one before to begin.
A view of over 64 KiB is written in pieces. While all of one credential's reads at a route are slow, 64 begin a second.

**Tests.** `TestAViewerCannotTakeANodesMemoryWithHeadersThatAreTooLong`, `TestNoClientGrowsANodeByMoreThanTheAim`, `TestAWholeCoastConnectsAtOnceFromOneAddress`, `TestAPacedConnectionOutlastsRequestsThatNoHandlerFinishes`,
`TestAStreamKeepsNoCopyOfAWholeView`, and those in `node/memory_test.go`, `turns_test.go` and `chart_test.go`.

**Attacked.** Four things broke, and are mended.

- An honest reader's window updates were each charged as a queued reply until its connection's next answer began. Go's client, reading 4 KiB at a time, was charged 3.5 MiB for a stream of 64 MiB.
  So a long export, or consoles that shared a token, were sure to be cut off in the end. Any frame of an answer now clears that charge (`TestAReaderOfALongStreamIsChargedNoMoreAsItGoesOn`).
- One request with the reserved bit set in its stream's number made all later ones pass for trailers, unpaced and uncharged. That bit is now ignored, as the server ignores it,
  and whatever passes for trailers is charged as a long head until its stream ends (`TestNoStreamsNumberLetsAHeadPassUncharged`).
- Over HTTP/1, a TLS record that was still arriving was charged as a head, at 24 times its size. Of 300 sites whose first records crossed a thin link together, some were cut off.
  Only whole records count now (`TestNoBodyIsTakenForAHeadWhileTheirRecordArrives`).
- A chunked body was taken for the next head, so each such connection was charged nearly 1 MiB while it was idle (`TestNoBodyOfUnstatedLengthIsTakenForTheNextHead`).

Then Node's clients held 400 consoles on one token, half of them slow readers of JSON, beside 240 sites over both protocols, with chunks and trailers. None was cut off or refused.
A slow body held up no other request on its connection, and curl sent scans of 12,000 tracks.

Slow readers of JSON that shared a token were cut off, which is [A-24](A-24-slow-readers-cut-off.md).
