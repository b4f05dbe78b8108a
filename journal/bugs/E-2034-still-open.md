# E-2034 With a CAT062 neighbour, a dark boat that sinks raises no `lost` (open)

**Found by** a test of agents and feeds with mock sensors.

- **Steps.** A feeds B one way, as the guide says. A dark boat that B's two radars hold, within the neighbour site's range, sinks after 100 s.
- **Expected.** `lost`, as without the neighbour.
- **Got.** no alert (3 of 3). Nor is there one if the coasts feed each other by NMEA (2 of 2).
- **Cause.** `alerts/detect/loss.go:119` asks that every working radar in range, up to four, has held her. The neighbour counts as one. The guide's exception is for a boat that "few" held; here all of B's own did.
- **Fix.** a site that passes on a picture is no lookout: leave it out of `Covering`. Or let two masts that are no copies of each other be enough.

**Test.** `checks/open/edges/E-2034.py`, marked.
