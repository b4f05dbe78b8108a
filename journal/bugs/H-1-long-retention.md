# H-1 A very long retention deleted all history

**How it showed.** With `retention_days: 999999`, every node deleted every stretch within 12 s, the newest too.

**Cause.** Above 106,751 days a `time.Duration` overflows and turns negative, and expiry then kept nothing.

**Fix.** Any retention over 100,000 days is taken as that. Expiry is also safe by itself: whatever it is told, it keeps three minutes
before the newest checkpoint, and no one node's setting deletes anything (see [H-2](H-2-clock-leap.md)).

**Cost.** None.

**Tests.** `TestAVeryLongRetentionDeletesNothing`, `TestNoRetentionDeletesWhatARestartNeeds`.

**Attacked.** `.nan`, `.inf`, `-.inf`, `1e400` and `"NaN"` as `retention_days` are each refused at the start.
