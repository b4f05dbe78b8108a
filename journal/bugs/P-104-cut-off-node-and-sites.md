# P-104 A cut-off node said that every site was silent

**Found by** an independent audit of what clients saw under faults.

**How it showed.** It called 12 sites silent while the cluster accepted their reports.

**Cause.** It judged by whatever had answered.

**Fix.** A site that seems silent is `unknown` unless its sector has answered.

**What failed.** We first excepted sites whose last scan this node had refused. A cut-off node refuses scans, so 7 of the 12 stayed silent.

**Test.** `TestACutOffNodeCallsNoSiteSilent`. A real node now calls none silent.

**Cost.** The sites of a sector that is down are `unknown` too.
