# T-20 A tracker that hangs, and carries its tracks straight on, is believed (open)

**How it shows.** The only radar stops taking echoes, but goes on moving each track by its last velocity, with the same ellipse and no `seen_ms`. A minute after its ships have turned, the ANEES is 718.
With two sound radars beside it, the site is called suspect and the ANEES is 0.46. It was the same at bd2a8d3.

**Cause.** A hung tracker is known by tracks that stand still, and an abandoned track by an ellipse that grows. These tracks do neither, and they do not slip.

**What was tried.** No fix. The one sign is that no velocity of the site changes at all, where they all did before. That has to be told from a site that rounds its velocities, and from ships that hold their course.

**Test.** `TestATrackerThatHangsAndReckonsOnIsNotBelieved`, marked as expected to fail.
