# T-24 Where every receiver is wrong, a broadcast can name a distant vessel (open)

**How it shows.** On `wrong-strait`, seed 8013, the final has 23 gross errors and an ANEES of 1.3. Another vessel's track bears a fast craft's MMSI, 940 m from that craft, with a sigma of 7 m.
The craft's own track is shown too, in the right place, and both are flagged `mmsi_conflict`. Revision 0 has no gross error.

**Cause.** One receiver is in a multiplying loop, and the other understates. The second one's report of the craft lies 1.4 km out, with a sigma of 230 m. It is listed with the other vessel,
where it has no weight but still lends its MMSI. Why that report is so far out has not been traced. [T-16](T-16-false-fixes-in-a-crowd.md) is alike.

**What was tried.** No fix.

**Test.** `TestADiscreditedBroadcastNamesNoDistantVessel`, marked as expected to fail.
