# T-26 A lone radar whose tracks all jumped lost a quarter of its vessels

**How it showed.** On seed 31 of `random`, one radar watches 1,200 vessels, and its bearings are put right by 1.4°. Over the run 27% of the vessels were missed: one track listed eleven of them.

**Cause.** The jump is a slip on every track, so the radar got a floor of about 90 m, and 12 m/s. Association allowed for that, and took its neighbouring tracks for doubles of each other.

**Fix.** Where a site shares few vessels with other feeds, association allows for at most 15 m of its floor, and fusion adds the rest (`joiningFloor`). The seed misses 0.4%.

**Cost.** None was seen. Each report is fused with the same floor as before.

**Test.** `TestALoneRadarWhoseTracksAllJumpLosesNoVessels`.

**Attacked.** A lone radar was turned, stretched and shifted while it ran, on 2 to 40 vessels. It lost none of them. But its floor faded while the fault stayed, which is mended under [T-27](T-27-faults-with-few-witnesses.md).
