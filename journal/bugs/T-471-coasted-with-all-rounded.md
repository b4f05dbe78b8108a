# T-471 A coasted track with rounded places and velocities stayed for good

**Found by** an independent test of [T-441](T-441-coasted-with-rounded-places.md)'s fix. T-345's fix caused it, and no release had it.

**How it showed.** Radars carried a sunk boat on, to five decimals and 0.25 m/s, with a covariance that grew by 5% a second. It stayed at an existence of 0.99, and raised no `lost`.

**Cause.** Any growth that was slower than a prediction's passed for perhaps measured.

**Fix.** It must also be no more than a longer range could add, as was already asked of sites that state only sigmas. Through `fuse`, the boat goes within 30 s, with `lost`, on three seeds.

**Cost.** None was seen. A site that rounds both, and grows a coasted ellipse no faster than range could, still has the cost that T-345's page gives.

**Test.** `TestACoastedTrackIsDroppedThoughItsPlacesAndVelocitiesAreRounded`.
