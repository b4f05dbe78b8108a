# Retries buried a pager that serves one post at a time

**Found by** a scripted trial of the fix of E-1008, on the real programs. Release 0.9.0 does not have it.

**How it showed.** A pager took 0.6 s a post, in turn. Forty beacons called. A minute later it had paged 98 times, its queue was still growing, and a new MAYDAY was not paged within 30 s.

**Cause.** All forty were posted at once. Those at the back timed out after 5 s, though the pager still served them, and their retries joined the queue faster than it shortened.

**Fix.** After a post fails slowly, each kind may have one post under way for a minute, and one more for each prompt answer. A new call is still tried at once.

**Test.** `TestAPagerThatServesOnePostAtATimeIsNotBuried`. On the real programs the MAYDAY was paged after 1.7 s.

**Cost.** Such a pager gets the back of a burst twice, under the same keys: 76 posts for the forty. While a pager answers nothing, one event of each kind is retried at a time.
