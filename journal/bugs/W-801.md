# W-801 A sound site's confirmation was folded into the dismissed alert, if it was dated earlier

**Found by** an independent test of the fix of [W-641](W-641.md). b695ca21 hid the call whatever its date.

**How it showed.** A site gave a DSC call, and was quarantined. The alert was acknowledged. A sound site in another sector then gave the call, dated 300 ms earlier. The list kept only the old alert, and later repeats raised nothing.

**Cause.** The standing call kept the excluded site's newer date. So the new alert had the same `calls` as the old, and lists took it for a copy.

**Fix.** The new alert also lists the sound site's repeat, as after an unfit cancellation ([W-594](W-594.md)).

**Cost.** None.

**Test.** `TestASoundSiteConfirmsADiscreditedCallWhateverItsDate`.
