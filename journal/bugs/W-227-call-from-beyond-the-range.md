# W-227 A call from beyond a site's range never found its ship

**Found by** an independent test of calls for help on real nodes.

**How it showed.** A site with a short `range_m` heard a ship in the next sector. The alert had no track, lay up to 39 km off, and the ship had no `distress` flag. W-231 is the same, for a harbour radar with a DSC radio.

**Cause.** Calls were mailed by the site's range, which says nothing of its radio's.

**Fix.** Every sector gets every call. `?bbox=` made the same mistake for a call without a position, and now allows at least 55 km.

**Test.** `TestRandomCallsAreListedAlikeOnOneSectorAndOnTwo`, whose sites' ranges do not reach the border, and `TestAnAddedSitesCallWithoutAPositionIsListedInItsWaters`.

**Cost.** As for [W-220](W-220-call-after-a-cancellation.md).
