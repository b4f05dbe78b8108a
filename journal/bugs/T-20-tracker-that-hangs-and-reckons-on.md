# T-20 A tracker that hung, and carried its tracks straight on, was believed

**How it showed.** The only radar stops taking echoes, but goes on moving each track by its last velocity, with the same ellipse and no `seen_ms`. A minute after its ships had turned, the ANEES was 718.

**Cause.** A hung tracker was known by tracks that stand still, and an abandoned track by an ellipse that grows. These tracks do neither, and they do not slip.

**Fix** (`stale.go`). Each echo's noise moves a track, even of a ship that holds its course, and even if its site rounds the velocity. A track that has shown such noise, and then has none for 6 s (30 s with an MMSI), is idle.
It is widened for any turn since, and left out after two minutes. That is done for each track, so it holds for a relay's copies too. A site with mostly idle tracks is called suspect after a minute, and its lesson says so.

**Cost.** None was seen. A tracker that has never shown any noise cannot be told from steady ships.

**Tests.** `TestATrackerThatHangsAndReckonsOnIsNotBelieved`, `TestOneTrackThatIsOnlyReckonedOnIsWidened` and `TestARadarThatRoundsItsVelocitiesHasNotHung`.
