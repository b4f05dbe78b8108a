# K-28 An emptied node got no history over 10 Mbit/s

**Found by** a test of c3c00e42's assumptions.

**How it showed.** The node had no file after 100 s, and the bus had been connected 44 times.

**Cause.** A copy began again at each failure, and its large parts held up the bus's pings.

**Fix.** None was needed: copies have been rewritten since. The same case, run again through proxies, copied 53 MB in 47 s, with 10 connections.

**Test.** None is new.

**Cost.** None.
