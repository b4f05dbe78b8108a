# T-971 Some sinkings in a harbour raised no `lost`

**Found** by the drill.

**How it showed.** On seeds 1 to 18 of `harbour-drill`, 22 of 144 sinkings raised no `lost` within three minutes. Most were of dark boats.

**Cause.** The sites' tracks of the boat take clutter or a neighbour's echoes. Its id lives on there, ends in the neighbour's track, or is called a piece of it, and each of those guesses silenced the alert.

**Fix.** Whatever becomes of its id, a vessel that was held firmly is sought until a firmly held track can be it, and raises a caution after 100 s (`fleet/holds.go`). [sinkings.md](../sinkings.md) has what was tried.

**Tests.** `TestAVesselThatNoFirmTrackAccountsForRaisesACaution`, `TestEachSinkingInAHarbourRaisesAnAlert`.

**Cost.** On twelve fresh seeds, 20 cautions for vessels that were afloat, among 9,227 alerts.

**Left.** 2 of those seeds' 96 sinkings raise nothing. In the three that were read on other seeds, a track as firm as the boat's went on within 75 m of where it sank.
