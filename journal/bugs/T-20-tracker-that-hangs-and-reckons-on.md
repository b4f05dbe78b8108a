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

**Within those 30 s** a lone receiver that hung was still believed, and the ANEES passed 2 after 15 s of a turn. It may only be between two fixes, but then its fix is as old as that. So from its second idle second
a track is given the error of its speed, and the turn that an old fix is given. A receiver that reckons on between fixes never counted as noisy, since its steps are too far apart; a fresh fix now counts.
The cost falls only on a site that reckons on without widening its ellipses.
The tests are `TestAReceiverThatHangsAndReckonsOnIsNotBelievedMeanwhile` and `TestAReceiverThatReckonedBetweenFixesIsNotBelievedOnceItHangs`.
`TestOneTrackThatIsOnlyReckonedOnIsWidened` now also bounds the widening, of that track and of the sound ones.
