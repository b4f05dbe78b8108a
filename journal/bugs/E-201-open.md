# E-201: A dead radar passes for an empty sea, while anything else speaks on its feed (open)

**WRONG, weight 1.** PS8, PA8 (`blind`). E-1's page says "Only a sound frame of the sensor's own kind is a sign of life".

**Steps.** `E-201.py PROGRAM` (with `clients_lib.py`). A radar and a satellite receiver share a multiplexer. The radar dies while it holds a target. `$GPZDA` goes on.
**Expected.** After a minute the site is `silent`, and a `blind` alert is raised.
**Got.** 130 s later the site is `ok`, sends an empty scan each second, and there is no alert. 2 runs of 2. Control, where the whole feed stops: `silent`, and `blind`.
**Cause.** `internal/site/agent.go`, `read`, returns `beating` for every sound sentence that `Format.foreign` does not name. That names only VDM and VDO for a radar, and TTM, TLL and TTD for AIS (`format.go`).
**Also (read only).** Weather, compass and DSC sentences; a dead AIS receiver behind a multiplexer.
**Fix.** List what is a sign of life (for a radar: talker RA, RSD, OSD and targets; for AIS: its talkers, VDM and VDO). All else is `noSign`.

Found by an independent test of 18c5b366. Its script is not in the project.
