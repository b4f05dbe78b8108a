# T-1001, T-1004 Slow ships neither collided nor met

**Found** by scripted scenes, played through `fuse` and a node.

**How it showed.** Two ships of 200 m met head on at 2.5 knots each, with no `collision`. A craft that came alongside at 2.5 knots raised no `rendezvous`.

**Cause.** Both rules began by asking whether a vessel made 3 knots. And two creeping ships counted as the two stopped vessels that make a place a harbour.

**Fix.** A vessel looks out from half the least closing speed. Two that are both under 3 knots must have been closing for some time, since moored boats' tracks wander as fast. The faster of a pair is no berth.
A vessel has just come if it was under way, or has left its place by more than a swing at anchor (`fleet/berth.go`).

**Tests.** `TestSlowShipsThatWillTouchRaiseACollision`, `TestASlowApproachIsARendezvous`.

**Cost.** More vessels search for neighbours; the time was not measured. [measured-rules.md](../measured-rules.md) has the counts of alerts.
