# W-841 A needless `blind` for water that the next sector's radar watches (open)

**Found by** an independent test of the fix of [W-560](W-560.md), which brought it.

**How it shows.** Two radars hold boats 16 km beyond a border. The one of this sector stops, and its waters are said to be out of every other's range. The second radar works, but its range falls short of the border.

**Cause.** Signs of life are mailed only for sites whose range reaches the border, so that radar never counts as working here.

**Why it stays.** Two fixes were considered, and neither was built. To mail every site's signs of life changes the mail. To count an unheard site as working would hide true alerts.
W-560's fix is kept, since a missing alert is worse than a needless caution.

**Test.** `TestARadarWhoseRangeFallsShortOfTheBorderStillCoversItsWaters`, which is marked as expected to fail.
