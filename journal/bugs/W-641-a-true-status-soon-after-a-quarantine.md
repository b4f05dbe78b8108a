# W-641 A true status soon after a quarantine raises nothing new (open)

**Found by** an independent test of W-630's fix. c6dd09d8 has it too.

**How it shows.** A site says wrongly that a ship is aground. It is quarantined, and the alert acknowledged. A sound site says so 21 s later, and no new alert comes within 70 s. With 77 s between, one does.

**Cause,** by reading. The status from before the quarantine still stands as a sound site's, so the true one passes for a repeat.

**No fix was tried,** for lack of time.

**Test.** `TestASoundSitesStatusIsRaisedSoonAfterASiteWasQuarantinedForGivingIt` is marked as expected to fail.
