# T-16 In a crowd, a false fix lent its MMSI to another vessel

**How it showed.** When many fixes drifted off their ships in a busy strait, one now and then came to be listed with another vessel, hundreds of metres from its sender.
That track bore the wrong MMSI with a small ellipse. Among hulls, an area spoof gave up to 108 gross errors in two minutes, and an ANEES of 5.

**Cause.**
- A broadcast was compared with its old echo by the course of the group that it lay in. Once it passed over a crossing vessel, that was the other vessel's course, and its own echo forgot it.
- It also wiped out the bond of the vessel that it lay on, whose own fix was then free to stray.
- An old fix was widened for the turn that its group seemed to have made, so it went on fitting a vessel that sailed another way.
- Each fix was judged alone, though dozens around it showed the same offset.

**Fix.** A broadcast keeps its own course, which goes with its fixes (`broadcast.go`). It builds no bond with echoes that move otherwise, and counts as unseen while it lies clear of them.
A copy of a fix that is astray, or of another vessel's doubted one, gets no weight. Doubted broadcasts vote for the way back to their senders, and every broadcast in that area is held against the vessel at the end of it (`displacement.go`).
[T-24](T-24-discredited-broadcast-names-another-vessel.md) keeps vague fixes from joining strangers.

**Cost.** Inside a spoofed area, and up to 2 km around it, more honest vessels are `disputed`: 2 to 6% of them, where 1 to 4% were.

**Tried, and dropped.** A narrower inflation of false fixes made it much worse. Doubting every broadcast whose course differs from its echoes', however near they lay, flagged honest craft that weave, and cost 4% of area.

**Tests.** `TestFalseFixesInACrowdNameNoOtherVessel` and `TestItsNeighboursGiveAwayAFalseFixThatAlwaysLayOnAnEcho`.
