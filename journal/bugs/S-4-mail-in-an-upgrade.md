# S-4 No mail crossed a border while only one side had been upgraded

**How it showed.** Until both sectors had the new rules, a vessel across the border was accepted and missing from the finals.

**Cause.** The courier logged mail as a gateway logs a scan, which is refused under other rules.

**Fix.** Every version reads mail, so it is logged whatever rules are in force. Notices name regions by number, and are left out where the
layouts differ. The old program's courier cannot be mended: in the upgrade from it, mail reaches a sector that is still old, and does not
leave one for a sector that is new.

**Cost.** The form of mail may now only be added to.

**Test.** `TestReportsCrossABorderWhileOnlyOneOfItsSectorsHasBeenUpgraded`.

What remains has no marked test. It is the old program's courier that holds the mail back, by a check that it makes before it sends anything, so nothing in this program runs that could be tested or mended. A stand-in for that courier would only fail by its own making.
