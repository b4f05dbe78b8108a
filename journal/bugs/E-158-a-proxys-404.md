# E-158 A proxy's 404 ended a feed

**Found by** an independent test of the clients and connectors.

**How it showed.** A feed whose first URL answered 404 ended at each start.

**Cause.** Only `Post` took that for no node's answer.

**Fix.** Every request tries the next URL after a 404 or 405 that is not in a node's words.

**Test.** `TestAProxysNotFoundEndsNoRead`.

**Cost.** None.
