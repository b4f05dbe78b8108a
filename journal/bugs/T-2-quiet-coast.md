# T-2 With under a dozen vessels, no site was judged

**How it showed.** On a coast of eleven vessels a multiplying loop gave an ANEES of up to 17, and a site that understated gave up to 4.3.

**Cause.** The audit judged no site on fewer than twelve vessels, because an earlier one had condemned sites for one odd buoy, and had blanked quiet coasts.

**Fix.** [The slip](../slip.md) needs only three tracks. The audit now compares a site on four vessels, if they are a third of its tracks. It then leaves the oddest out, shifts nothing, and never discredits the site.
On faint evidence it widens the site two times at most, and on plain evidence nine times. One threshold for both either missed a site that understated 3.9 times, or inflated an honest radar beside a buoy nine times.

**Cost.** An honest site on a quiet coast is now and then widened two times.

**Test.** `TestAMultiplyingLoopLeavesAQuietCoastConsistent`, `TestSitesThatUnderstateLeaveAQuietCoastConsistent`, `TestAFewVesselsWidenASiteButNeverDiscreditIt` and `TestOneOddVesselAmongAFewIsNotHeldAgainstASite`.
What it left was [T-15](T-15-faint-faults.md).

**Three tests asserted the old blindness,** and were changed.
- `TestASiteIsNotJudgedOnAFewVessels` demanded that a site which understates eleven times be trusted. The last two tests above replace it, and keep what it was for.
- `TestManyLabelsOnAVesselAreOneSample` demanded that eight vessels under three labels each give no evidence. It now demands that they cannot discredit a site, as 24 vessels would.
- `TestOneFeedsWordAccusesNobody` used errors that were new with each scan, which the site's own past now shows. Its errors are now steady, so that only the other feed can show them. Its assertions are the same.
