# W-225 A merged ship's call was marked at the site, 35 km away

**Found by** an independent test of calls for help on real nodes.

**How it showed.** Two broadcasting ships were merged. The one whose MMSI the track did not show called without a position. The alert had no track, and the track no flag.

**Cause.** Both went by the track's one MMSI.

**Fix.** They also go by the MMSIs of the labels that a merge in force names.

**Test.** `TestEitherShipOfAMergedTrackIsFoundAndFlaggedWhenItCalls`.

**Cost.** While there are both callers and merges, each track's sources are looked up.
