# A trail by a former id stopped early

**Found by** a trial at the limits of the real programs.

**How it showed.** After 17 more pieces had joined the vessel, the trail ended three minutes early, with no gap.

**Cause.** The watch keeps 16 former ids. The search goes backwards, and learned the heir only after it had passed the later times.

**Fix.** If a trail ends under an id that the question did not know, the desk searches on from there under that id, up to 16 times, and then lists the rest as `not_searched`. One search still stops learning at 64 ids.

**Tests.** `TestATrailByAFormerIDFollowsHeirsThatTheWatchHasForgotten`.

**Cost.** One more search for each forgotten heir.
