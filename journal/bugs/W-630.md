# W-630 A site that was quarantined after its false status hid a true grounding

**Found by** an independent test of the fix of [W-595](W-595.md).

**How it showed.** As W-595, but the quarantine followed the false alert.

**Cause.** `mayConfirm` read only the reason with which that was raised.

**Fix.** It reads the latest reason too. That mends the lists. By reading, the offline `fuse` (`Fold.Change`) can still fold the two, since it may know the first only as it was raised.

**Cost.** Two sectors' copies of a true status are listed apart while the first cites a quarantined site.

**Test.** `TestASoundSitesStatusIsRaisedThoughASiteWasQuarantinedForGivingIt`.
