# T-970 On a slow link a sunk craft stayed shown (fixed)

**Found by** [a second reading](../reach-review.md) of the thin links.

**How it showed.** A site that gives no `seen_ms` carried a lost track on. Its ellipse grew by less than the rounding's steps of 3%, so it passed for measured, for good.

**Fix.** [A track that may be coasting goes exact](../thin-links.md#tracks-that-may-be-coasting).

**Tests.** `TestASlowlyCoastingTrackIsDroppedOnAThinLink`, `TestOnAThinLinkACraftIsShownWhileItIsMeasuredAndThenDropped` and `TestOnASlowLinkOnlyATrackThatIsCarriedOnStaysExact`.
