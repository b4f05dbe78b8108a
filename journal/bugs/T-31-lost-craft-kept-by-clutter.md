# T-31 A lost craft's track, kept alive by stray echoes, is shown far from it (open)

**How it shows.** On seed 20065 of `random-honest` the final has 7 gross errors, in seconds 93 to 99. A craft at 41 knots is rightly shown, and has a second track 720 to 850 m off, with sigmas of 32 to 83 m and an existence of 0.5 to 0.7.

**Cause.** A radar loses the craft in a turn, and carries its track straight on. In seconds 79 and 92 a single stray echo pulls that track aside by 200 m, and makes it sharp again.
One echo after a long gap makes up for only part of the gap (`reckoning.go`), which should leave the track wide. But the radar is in a loop, and takes its own reckoning back from the others.
That changes the track's ellipse a little, and probably its velocity, so the gap seems to have had echoes in it.

**Tried, and dropped.** After a gap of 5 s, we took no report for a measurement if it kept its velocity and narrowed its ellipse by under a fifth. The 7 errors stayed.
Passing over small changes of velocity too is left to try. It would move every track's existence, so it needs a sweep of the random coasts.

**Test.** `TestALostCraftsTrackThatALoopCarriesOnIsNotBelieved`, which is marked as expected to fail.
