# A restart in a flood lost a stretch's alerts

**Found by** a scripted trial of the real program: 600 alerts a second, a kill, and then expiry.

**How it showed.** Once the reports had expired, 8,400 of 59,400 alerts were in no list, and 1,016 more never ended. The lists had `complete_from_ms`.

**Cause.** The node began at a bookmark, which had the digests and tracks of the steps that it spares, and not their alerts. So that stretch stored none (S-1000). Bookmarks are taken after faults and under overload, when floods are likeliest.

**Fix.** A bookmark has each step's alerts too, after its tracks. They are not in its first line, which every peer is sent.

**Test.** `TestAStretchStoresItsAlertsThoughItsReplicaBeganAtABookmark`.

**Cost.** A bookmark grows by up to 15 s of alerts, as JSON.
