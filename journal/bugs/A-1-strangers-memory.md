# A-1 A stranger could take all of a node's memory

**How it showed.** A client with no token opened 15,000 requests over HTTP/2 and read no answer. It sent 837 KiB, and the node grew by over 1 GiB.

**Cause.** Each request kept up to 64 KiB of headers, with no deadline and no bound on their number.

**Fix.** A request without a good token is charged to its address until its answer has gone out. When all have 48 MiB, the address that has most loses a connection, so the others still reach `/healthz`, the page and signing in.
That alone left a growth of 415 MiB, since the server unpacks requests faster than handlers can charge them, and answers some itself. So a connection that has shown no token is read one request at a time (`throttle/pacing.go`).
Cookies, which are what a few bytes can multiply, are dropped at once.

**Cost.** A stranger's request waits for the one before it to begin. A connection is closed if one never does.

**Test.** `TestAStrangerCannotTakeANodesMemory`, `TestAStrangerCannotTakeANodesMemoryWithHeadersThatAreTooLong`.

**Attacked.** With unfinished heads over HTTP/1.1, and with unread bodies, a stranger still took gigabytes (A-20), and so did a token's holder (A-22), whose fix has replaced these bounds with one account. The fix also cut off consoles that loaded the page together (A-19).
After those fixes, 640 clients at one address connected at once and loaded the page or posted a scan, and none was cut off. Chromium loaded the page, and curl posted 900 kB over either protocol, with a good token and a bad one.
