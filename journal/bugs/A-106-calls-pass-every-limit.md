# A-106 Calls passed every limit on text

**Found by** an independent test of limits and roles.

**How it showed.** One site had 171 MiB of calls logged in 10 s, at 94,000 calls a second.

**Cause.** Calls are logged before any ration of reports or text, so that no such limit can cost one. They had none of their own.

**Fix.** Each gateway takes 1,000 calls a second from a site, with 30 s saved up. Beyond that the scan gets 503, and is sent again. A scan with one call needs only a millisecond of that ration, so even the flooding site's own gets through.

**Cost.** A backlog of over 30,000 calls takes a second longer for each thousand.

**Test.** `TestAFloodOfCallsIsRationedAndKeepsOutNoOtherCall`.
