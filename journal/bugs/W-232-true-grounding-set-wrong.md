# W-232 A second alert called a true grounding "probably set wrong"

**Found by** an independent test of calls for help on real nodes.

**How it showed.** A ship under way called by DSC, was heard on both sides of a border, and grounded. It had two open alerts.

**Cause.** The sector without its track knew nothing of its past, ranked the status as a caution, and did not renew its copy.

**Fix.** The list ends that copy, as for [W-228](W-228-cancellation-raises-an-emergency.md). Without a track the words are only "aground, though under way".

**Test.** `TestRandomCallsAreListedAlikeOnOneSectorAndOnTwo` and `TestAGroundingUnderWayHasOneTrueAlert`.

**Cost.** None.
