# W-861 A ship with two alerts cancels a second time with a position, and its next call is hidden

**Found by** an independent test of the fix of [W-802](W-802.md), which brought it back. b695ca21 hid the call after the first cancellation too.

**How it shows.** One site hears a DSC call with a stale position, and a MAYDAY text of the same ship 6 km off. Each has an alert. The ship cancels with the stale position and calls again by text, three times.
Only the first of those calls raises an alert. If the cancellations give no position, all three do.

**Cause.** `shareCancellation` goes by the site's reach only for a repeat without a position. One with a position must lie with the other caller.

**Fix.** A repeat also goes to any namesake that its site has heard.

**Test.** `TestEachCancellationThatGivesAStalePositionMakesTheNextCallNews`.
