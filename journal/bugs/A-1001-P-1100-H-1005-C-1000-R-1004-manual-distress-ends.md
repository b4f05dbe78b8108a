# A manual distress ended when its boat sank

**Found by** four scripted trials of the real programs: of access, of a checked record, of the operator's tools and of the console. R-1004 came from a review of the code.

**How it showed.** An operator entered a distress and merged it with the boat's echo. The echo vanished. The track went after 16 s and the alert a minute later, though nobody had deleted the manual track.
A merge with a track over 1 km away raised a second alert (R-1004).

**Cause.** The overlay withheld a manual track for as long as its merge stood, shown host or not. The watch knew a caller only by its track's id and its place.

**Fix.** A merge's holder keeps where its host was last drawn. In a step without the host, the manual track is drawn there, with the host's class (`marks/hosts.go`).
A distress condition keeps the ids of the manual tracks that it stands for, so one alert goes into the host and out again, however far.

| where the manual track goes | outcome |
| --- | --- |
| by its own dead reckoning | Not built. The host may have sailed for hours, and every sector that never had the host would show it |
| on from the host's last course and speed | Not built. A sunk boat would sail on, and vanish in the waters of a sector that never had the host |
| still, at the host's last place, with an ellipse that grows at its last speed | Chosen. The sector that has that place has had the host |

**Tests.** `TestOnlyAnOperatorEndsAManualDistress` and `TestAManualDistressStandsWhateverItsHostIs`.

**Cost.** Snapshots hold two more fields, which earlier ones lack; the place that the operator saw stands in.
A host that comes back in another sector, after a gap, leaves the manual track shown as well, with an alert of its own.
