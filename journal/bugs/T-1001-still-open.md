# T-1001 Ships under 3 knots never raise `collision` (open)

**Found by** scenes played through `coastpic fuse` and a real node.

- **Steps.** two ships of 200 m meet head on at 2.5 knots each, under two radars. `--variant drift`: one drifts at 2.5 knots onto one at anchor.
- **Expected.** an alert. The rules except only a *closing* speed under 3 knots, "1 for ships that will touch".
- **Got.** the hulls touch with no alert (5 of 5; drift 3 of 3; old too). Control (3.5 and 1.5 knots, closing as fast): 41 to 48 s of warning.
- **Cause.** `alerts/detect/collision.go:76` gives a lookout only to a vessel that itself makes 1.5 m/s. The rule of 1 knot can then serve only overtaking ships.
- **Fix.** look out from any vessel that makes half the least closing speed, and let `areClosing` decide.
- **Also.** T-1004.

**Test.** `checks/open/tracker/T-1001.py`, marked.
