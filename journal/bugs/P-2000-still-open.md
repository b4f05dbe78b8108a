# P-2000 A ship that sinks near a border loses its `lost` alert (open)

**Found by** a test of borders and centres on the real program.

- **Steps.** Six broadcasting ships, under two radars and a receiver, sink 150 m before a border, at 6 to 14 knots.
- **Expected.** Each has a `lost` alert that stays open.
- **Got.** The alert is raised at 40 s, **and ends by itself 15 to 37 s later. No other stays open.** 5, 4 and 5 of 6 ships (three seeds), and 5 of 6 on a running node. `/v1/lost` still lists them. In a sweep, 20 of 40 broadcasting ships that sank within 60 s of the border did so, at 2 knots too (after one to two minutes). No dark one did: those coast for only 10 s. A division does the same to a ship that is coasting then (9 to 20 of 40).
- **Control.** No border: 0 of 6.
- **Cause (read).** The track coasts for a minute, and `sector/border/review.go:215` (`steer`) gives its title away on that reckoning. `alerts/detect/scene.go:87` then stops holding the old sector's alert, since the vessel is `Foreign`. The new sector raises none: `alerts/detect/loss.go:69` asks `isMissed`, which holds only for 10 s after the loss was due (`:104`). Nor does the old one again, once the track has ended.
- **Fix.** Let `lost` belong to the sector that last had the vessel measured (`wasSeenAbroad` knows it), whoever holds the title. Or give no title away while a track is unmeasured.

**Test.** `checks/open/tracker/P-2000.py`, marked.
