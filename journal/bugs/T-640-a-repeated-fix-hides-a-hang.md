# T-640 A fast ship's repeated fix hides a radar's hang

**Found by** an independent test of T-613's fix, which brought it.

**How it shows.** A radar's four echoes stick while it repeats one ship's live fixes. If it states only sigmas and bare MMSIs, the stuck tracks stay for 120 s, where they stayed for 3, and no `blind` comes. Otherwise they stay for 31 s, and `blind` comes after 61 s, for 33. No track left `bound_m`.

**Cause.** That fix now counts as a sign of life, as a slow ship's always did. So T-282 has more cases.

**Fix.** A track with a bare MMSI is a fix if it moves under half as often as the stuck echoes did. [T-282](T-282-hung-radar-with-a-live-fix.md) has the figures.
Through `fuse`, such a radar's stuck tracks go after 30 s, and `blind` comes after 59 s.

**Cost.** That is still later than before T-613's fix, which hid the ship.

**Test.** `TestAHungRadarWithOnlySigmasIsCalledSoThoughItRepeatsAFastShipsBareFixes`.
