# T-530 A third sharp radar's track that begins beside a vessel doubles it (open)

**Found by** an independent test of the fix of K-57, which caused it.

**How it shows.** Two sharp radars hold a vessel, and a third begins its track 30 to 60 m off. In 24 scenes through `fuse`, it is doubled in 3,683 finals of 4,080, mostly `disputed`. At f74c4fe4 it was 2,192.

**Cause.** `doubled` takes a track at a squared distance of over 20 for a craft of its own after 15 s.

**Why it stays.** A craft that only the third radar sees, beside a vessel that it misses, gives the very same reports. Scored so, f74c4fe4 lacks a track in 1,888 finals, and this code in 397. Any rule that removes the double hides that craft.

**Test.** `TestAVesselIsNotDoubledByAThirdSharpRadarsTrackThatBeginsBesideIt` is marked as expected to fail.
