# T-20 A tracker that hung, and carried its tracks straight on, was believed

**How it showed.** The only radar stops taking echoes, but goes on moving each track by its last velocity, with the same ellipse and no `seen_ms`. A minute after its ships had turned, the ANEES was 718.

**Cause.** A hung tracker was known by tracks that stand still, and an abandoned track by an ellipse that grows. These tracks do neither, and they do not slip.

**Fix** (`stale.go`). Each echo's noise moves a track, even of a ship that holds its course, and even if its site rounds the velocity. A track that has shown such noise, and then has none for 6 s (30 s with an MMSI), is idle.
It is widened for any turn since, and stays in the picture. That is done for each track, so it holds for a relay's copies too. A site with mostly idle tracks is called suspect after a minute, and its lesson says so.

**Cost.** A noisy track that turns into an exact one is widened without end, since a hung tracker gives the same reports. A tracker that has never shown any noise cannot be told from steady ships.

**Tests.** `TestATrackerThatHangsAndReckonsOnIsNotBelieved`, `TestOneTrackThatIsOnlyReckonedOnIsWidened` and `TestARadarThatRoundsItsVelocitiesHasNotHung`.

**Attacked** with plain input. An idle track was at first left out after two minutes, which removed the real vessels of a site that went from noisy tracks to scripted ones. It now stays, and `TestOneTrackThatIsOnlyReckonedOnIsWidened` asks for that.
A filter that settled on noise-free echoes, and a scripted track that was moved aside, passed for noisy and so became idle. A track is now noisy only once a step has taken back the one before.
And positions with five decimals hid a hung tracker, with an ANEES of 46, since their rounding passed for echoes. It is now allowed for.
The tests are `TestPlainTracksStayInThePictureAndAreNotWidened` and `TestRoundedPositionsDoNotHideThatATrackIsOnlyReckonedOn`.

**Still open.** A lone receiver that hangs in this way, while its ships turn at 2° a second, is believed for a while: the ANEES passes 2 after 15 s. The cause is probably the 30 s of grace that a broadcast has. No fix has been tried.
See `TestAReceiverThatHangsAndReckonsOnIsNotBelievedMeanwhile`, which is marked.
