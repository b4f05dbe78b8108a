# T-441 A coasted track with rounded places stayed for good

**Found by** an independent test of [T-345](T-345-rounded-velocities-hide-a-craft.md)'s fix, which caused it. No release had it.

**How it showed.** Radars carried a sunk boat on, to five decimals, with an ellipse that grew more slowly than a prediction's. It stayed shown, and raised no `lost`.

**Cause.** Rounding kept it off its exact line, so every report passed for perhaps measured.

**Fix.** Once 15 looks in a row have each changed a track's velocity or jolted it, a report that does neither is not excused (`noteSigns`). Through `fuse`, the boat goes after about 30 s, with `lost`, on three seeds.

**What failed.** To know five decimals by their digits: the case had rounded them in its own plane. A jolt must now be over 3 m in any format.

**Cost.** Of 900 random formats, none hides a measured craft.

**Test.** `TestASlowlyCoastingTrackIsDroppedThoughItsPlacesAreRounded`.

**A second cause.** One format of the first 1,200, with four decimals and only sigmas, still kept its coasted track. Its allowance for rounding was three quarters of its ellipse, which so grew by too small a share.

**Its fix.** Where a site states only sigmas, the variance of speed must also grow no faster than a longer range makes it (`mayBeMeasured`). In a steady filter that is as the fourth root of the echoes' variance. A cube root, tried first, still kept the track.
Of about 750 new random formats with only sigmas and little process noise, none hides its measured craft, and none keeps its coasted track for a minute. Through `fuse`, the failing scene has no track left after a minute, as at f74c4fe4.

**Its test.** `TestACoastedTrackIsDroppedThoughItHasFourDecimalsAndOnlySigmas`.
