# S-106 A division onto other nodes missed mail for good

**Found by** an independent test of pictures and sectors.

**How it showed.** At 36,000 reports a second, every final said `missed_ms` after `divide`.

**Cause.** The old half did not wait for the new one, which had 2.5 s to load, replay and mail its first notice.

**Fix.** The halves await each other from the division on, for up to 30 s.

**What failed.** Two storm tests had mail with no watermarks, so their halves waited for ever. One now uses a replica's outbox, and the other logs timeouts.

**Test.** `TestAHalfWaitsForTheOtherToStartOnItsOwnNodes`. On six real nodes no region now says so.

**Cost.** If the new half never starts, the old half's finals are 30 s late once. Live pictures overtake them.
