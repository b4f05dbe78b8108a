# E-157 A call waited behind every stored repeat of another

**Found by** an independent test of the clients and connectors.

**How it showed.** After three hours' outage a call came 72 s late, behind 900 repeats of a beacon.

**Cause.** Calls were lent oldest first.

**Fix.** The newest scan of each caller and wording goes first, and the repeats follow. Newest first alone would have held up a call from the outage's beginning.

**Test.** `TestEachCallersNewestCallGoesBeforeAnyRepeat`.

**Cost.** The agent reads its stored calls when it starts.
