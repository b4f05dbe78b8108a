# W-29 A replica that was restored just after a division differed from the others

**How it showed.** Seed 32004 of the stormy logs gave a restored replica another memory of the watch. A site had been barred just before it moved to the new half, and the replay accepted scans that the log had refused.

**Cause.** The new half's word on the site's standing replaced the settings of the open seconds, even those that this log had itself made. A replay judges each scan by the settings that were logged before it.

**Fix.** Those that were made before the site moved stay (`sector/guest_standing.go`).

**Cost.** None.

**Test.** `TestAHalfThatIsRestoredRefusesWhatTheWholeRefused`.

**Attacked.** Seeds 47000 to 47003 of the stormy logs, which are restored at many points, found nothing.
