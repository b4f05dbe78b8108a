# Refused reports raised needless emergencies, and kept out real calls

**Found by** scripted trials of the fix of E-1017, on the real programs. Release 0.9.0 has none of the three.

| bug | how it showed | cause | fix |
| --- | --- | --- | --- |
| E-2304 | A site sent 3,000 reports of beacons a second from beyond the bounds. Five of its eight MAYDAYs got 503 | Calls made of unsound reports used up the ration of the site's own | They have a ration of their own, and those near the coast go first. The excess is dropped, and fails no scan |
| E-2302 | One late scan of a radar raised a beacon that was shown as under test | Only an accepted report without a status was checked against its track | A refused one keeps its label, and is checked too |
| E-2303 | A ship at 12 knots with the status "aground" was an emergency if late or just beyond the bounds, and a caution otherwise | The call lost her speed | A logged report's call keeps it. Beyond the bounds she raises nothing until she stops |

**Tests.** `TestUnsoundBeaconsCostNoOtherCall`, `TestALateReportWithNoStatusRaisesNoBeaconThatIsShownUnderTest` and `TestARefusedAgroundIsNoEmergencyWhileItsShipIsUnderWay`.

**Cost.** Beyond 1,000 a second from one site, an unsound report that asks for help is read only when it comes again.
