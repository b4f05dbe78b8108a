# K-22 A flooding site hides calls that only it hears

**Found by** a review of the limits on alerts.

**How it shows.** With 20,000 callers open on one site's word, its next caller raises only the warning that alerts may be missing.

**What is fixed.** A scan's call from a vessel that has been in the picture for 15 s has room for 20,000 more. Its track is not flagged. A call that another site hears is [W-221](W-221-flood-hides-a-shared-call.md).

**What is left.** A caller without a track looks just like the flood. We considered ending the site's oldest caller to make room.
That would let a flood end a true call that came before it, and a flood of reports would raise its alerts anew in every second.

**Tests.** `TestAFloodOfCallsHidesNoneThatAnotherSiteOrATrackBearsOut`, and `TestAFloodOfCallsHidesNoCallerWithoutATrack`, which is expected to fail.
