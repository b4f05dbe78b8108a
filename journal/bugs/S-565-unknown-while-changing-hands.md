# S-565 A vessel that was changing hands got 404

**Found by** an independent check of clients' records.

**How it showed.** `GET /v1/tracks/ID` said "no vessel has, or lately had, the id" of 1 to 3 ships in 16, in the moment of their crossing. So did a merge.

**Cause.** Each sector answers from its own newest step. If only the old owner had reached the second of the handover, each took the vessel for the other's.

**Fix.** A sector that follows the vessel as a neighbour's now gives the time of its step. If none shows the vessel, those that are behind are asked again, and wait for the foremost's second.
Notes, merges, splits and trails ask in the same way.

**Test.** `TestAShipIsFoundAsItChangesHandsThoughOneSectorIsBehind`.

**Cost.** Such a request waits for the slower sector, and gets 503 after 3 s. Nodes' questions and answers each have one more optional field, which earlier releases pass over: the 404 can still come during an upgrade.
