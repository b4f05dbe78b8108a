# T-441 A coasted track with rounded places stayed for good (open)

**Found by** an independent test of [T-345](T-345-rounded-velocities-hide-a-craft.md)'s fix, which caused it. No release had it.

**How it showed.** Radars carried a sunk boat on, to five decimals, with an ellipse that grew more slowly than a prediction's. It stayed shown, and raised no `lost`.

**Cause.** Rounding kept it off its exact line, so every report passed for perhaps measured.

**Fix.** Once 15 looks in a row have each changed a track's velocity or jolted it, a report that does neither is not excused (`noteSigns`). Through `fuse`, the boat goes after about 30 s, with `lost`, on three seeds.

**What failed.** To know five decimals by their digits: the case had rounded them in its own plane. A jolt must now be over 3 m in any format.

**Cost.** Of 900 random formats, none hides a measured craft. One keeps a coasted track for over a minute, with four decimals and sigmas only.

**Test.** `TestASlowlyCoastingTrackIsDroppedThoughItsPlacesAreRounded`.

**What is left.** That format shows a vessel that is not there, so a second reader listed it. It is one of the first 1,200, and f74c4fe4 drops that track. `TestACoastedTrackThatPassesForMeasuredIsUncheckedAndVague` holds what is shown. Row 7 of [the scoreboard](../scoreboard.md) holds the rate.
Its allowance for rounding is three quarters of its ellipse, which so grows by too small a share.

**A fix that was undone.** Where a site states only sigmas, the variance of speed had to grow no faster than the fourth root of the echoes' variance, as a steady Kalman filter's does. A cube root still kept the track.
Of about 750 random formats, none hid its measured craft or kept its coasted track. But all were Kalman filters, and the rule hid a boat that a filter with fixed gains measured ([T-610](T-610-fixed-gains-seem-to-coast.md)). A hidden vessel is worse.

**What is open** fails `TestACoastedTrackIsDroppedThoughItHasFourDecimalsAndOnlySigmas`, which is marked.
