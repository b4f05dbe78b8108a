# H-411: After an upgrade, earlier finals lost their `missed_ms`

**Found by** the tester of the core.

**How it showed.** Finals that had said `missed_ms` no longer did once they were served from their stored tracks.

**Cause.** A stored picture kept `unheard`, and not this. It lacked no other field of a picture.

**Fix.** It keeps both. What earlier releases stored cannot be mended, since only their rules could compute it.

**Test.** `TestAStoredFinalSaysThatMailWasMissed`.

**Cost.** One more field in the list of a file's pictures, which earlier programs pass over.
