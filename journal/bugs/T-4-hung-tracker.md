# T-4 A hung tracker's vessels were shown for ever

**How it showed.** A ship was shown 1,445 m behind its place, with a sigma of 10 m, "seen 0 s ago", while `GET /v1/sites` said that those reports were left out.

**Cause.** A hung site's tracks counted as ended, but their times were new, so a vessel that nobody else saw coasted on them without end. And a site with under three vessels under way was never called hung.

**Fix.** Those reports count as old, and are left out of the drawing. One or two stuck vessels show a hung tracker too, in 15 scans where three take 3.
A revision leaves out what a tracker said while it hung, though it has come back since.
A single track that sticks while its site's others move is widened by the way that it should have gone.

**Cost.** A vessel that only a hung site reports is no longer shown.

**Test.** `TestAHungTrackersVesselsAreNotShownForEver`, `TestAHungTrackerLeavesASparseCoastConsistent`, `TestAHungTrackerWithFewVesselsLeavesTheCoastConsistent`, `TestARevisionLeavesOutWhatATrackerSaidWhileItHung` and `TestOneStuckTrackAmongMovingOnesIsWidened`.

**Attacked.** A whole site that hung, and one track that stuck, left the picture consistent, alone and beside two sound radars. Sites that repeat or round their positions lost their vessels ([T-22](T-22-vessels-blink-out.md)),
and a tracker that hangs and reckons on was believed ([T-20](T-20-tracker-that-hangs-and-reckons-on.md)).
