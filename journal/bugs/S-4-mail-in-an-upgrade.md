# S-4 No mail crossed a border while only one side had been upgraded

**How it showed.** Until both sectors had the new rules, a vessel across the border was accepted and missing from the finals.

**Cause.** The courier logged mail as a gateway logs a scan, which is refused under other rules.

**Fix.** Every version reads mail, so it is logged whatever rules are in force. Notices name regions by number, and are left out where the
layouts differ. The old program's courier cannot be mended: in the upgrade from it, mail reaches a sector that is still old, and does not
leave one for a sector that is new.

**Cost.** The form of mail may now only be added to.

**Test.** `TestReportsCrossABorderWhileOnlyOneOfItsSectorsHasBeenUpgraded`.

**Then still open.** The old program's courier holds the mail back, by a check that it makes before it sends anything, and it has no way to be asked for its mail.
`TestReportsLeaveASectorOfTheFirstProgramForOneThatHasBeenUpgraded` is marked. With `-earlier` it fails from bd2a8d3, and passes from 46b7790.
CI has neither program, so there it builds this one with the old courier's line, which fails in the same way.

**Closed.** The earlier releases no longer run beside this one, so the test is gone.
