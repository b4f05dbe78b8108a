# T-345 A dark craft that leaves a radar vanishes if velocities are rounded

**Found by** an independent test of the fusion, through `fuse` and on a running node. 20d1e383 has it too. It breaks PP8 and PB15. The fix of [T-90](T-90-finals-that-lacked-tracks.md) does not cover it.

**How it shows.** An exact radar with little process noise looks each 3 s, rounds its velocities, and allows for that in `cov`. A craft leaves from 2 km at 12 m/s, and is measured at each look. With rounding to 0.5 m/s, it is missing from 101 to 116 of 116 finals, on 4 seeds of 4. With ASTERIX's 0.25 m/s, it is missing from 3 to 39, on 6 seeds of 16.

**Cause.** One guess, `isReckonedTo`, both widened a track and lowered its existence. It takes an unchanged velocity and a wider ellipse for coasting, and rounding gives just that.

**Fix.** The guess now only widens. Existence falls with `coastedMs`, which leaves out every report that may have been measured: its ellipse has grown by less than a prediction's would, and it is not exactly on its line.
A prediction adds at least twice the covariance of position with velocity in each second. Where a site states none, the measure is what a growing range can add.
Such a report is not widened either, if it is a filter's and jolts by more than rounding. A site's own `seen_ms` counts as before.

**What failed.** A prediction grows ever more slowly, so after 40 s a coasted track passed for a receding one and came back. After 10 s of plain coasting the excuse no longer holds.

**Cost.** A site that coasts a track with hardly any growth of its ellipse, rounds its positions and velocities coarsely, and gives no `seen_ms`, can have that track shown for as long as it sends it ([T-441](T-441-coasted-with-rounded-places.md)).

**Tests.** `TestACraftThatLeavesARadarWhichRoundsVelocitiesToAKnotIsShown`. `TestAMeasuredCraftIsShownHoweverItsSiteRounds` draws radars, cameras and formats: 20 scenes of 400 lost their craft, and now none does.
`TestACoastedTrackIsDroppedWithinAMinuteHoweverItsSiteRounds` holds the other side. Through `fuse`, the first case misses no final on three seeds.
