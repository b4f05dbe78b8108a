# T-2420 A ship that came back beyond a border raised `lost` for good (fixed)

**Found by** the straits that are fused with and without a border, on seed 1262.

**How it showed.** A ship went unseen for 31 s as it crossed the border. The neighbour showed it again, but the first sector raised a caution of `lost`, which stayed open. The strait's outage played no part in the cause.

**Cause.** A ship's broadcast accounts for it only a minute after its last firm hold, since an old fix can be carried on for that long. The ship left the first sector's sight after 44 s, so that proof could never come. A neighbour's vessel is not listed as lost, so no word of it came either.

**Fix.** The search ends when a vessel with its id or MMSI, which has been held firmly since, leaves the sector's sight as a neighbour's (`hasLeftAs`).

**Test.** `TestABorderChangesNothingForAVesselThatIsLostTwice/1262`, unchanged.
