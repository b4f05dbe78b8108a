# W-57 A lost vessel's id was answered with another vessel

**How it showed.** After outages, `GET /v1/tracks/ID` gave another vessel for five lost ids in two runs. Two were of close vessels whose tracks had run together as the sites fell silent.
Those runs were not repeated. An outage of 115 s in `harbour` had three such tracks during the silence, and many more in the first seconds after it.

**Causes.**
- The watch took any `was` for proof that two vessels are one, though nothing had measured either. It put that right only if the id came back.
- A dark vessel that it knew again by its motion alone was answered as a fact. That guess is wrong about one time in five.

**Fix.** Of two established vessels, one that ends in the other's track unmeasured, or while that is `reacquired`, counts as lost, unless an operator merged them.
An answer that rests on a guess or an unproven gap says `unconfirmed`, and so does the note.

**The picture** still listed such an id in the neighbour's `was`, for a minute. Now, if two ids went into a gap together and one track comes out, the other is in its `maybe_was`.
The cost is that two tracks of one vessel which join across a gap are linked only so. `TestAVesselThatTheWatchHasLostIsNotInItsNeighboursWas` shows it. Tracks that run together as they coast still say `was` until they end.

**Tests.** `TestAVesselWhoseTrackRunsIntoAnothersUnmeasuredIsLost` and `TestAVesselThatIsKnownAgainOnlyByItsMotionIsUnconfirmed`.
