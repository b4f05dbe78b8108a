# W-311, W-312, W-314 Lists misjudged which copies of a call were on one vessel

**Found by** an independent test of the clients. W-311 came with the first fix of W-260.

**How it showed.** A caller that crossed a border got a second, unacknowledged alert (W-311). When it sank, its alert leapt back up to 5 km (W-314). A caller whose track came after its call was listed only on a namesake (W-312).

**Cause.** Lists went by the tracks with which copies were raised, and by their latest places. A copy that has lost its track stays where that was, and did not say since when.

**Fix.** Such a copy's `latest` has `seen_ms`, and the newer place is listed. Copies are on namesakes if both have ever had a track, unless they lie together or the later was raised on the earlier's own track, within its reach.

**Cost.** One more field. A caller without a position whose id changes at the border can still get a second alert.

**Tests.** `TestACallerThatCrossesABorderHasOneAlertWhereItWasLastSeen`, `TestANamesakeHidesNoCallerWhoseTrackComesLateOrGoes`.
