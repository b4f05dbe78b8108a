# W-8 A vessel entered a zone and raised nothing

**How it showed.** A ship whose MMSI began with 99 crossed a zone at 19 knots, head on to another, with no alert. A fast craft crossed a narrow zone between two steps.

**Cause.** Such an MMSI was believed to be a buoy's. And only one point was tested in each step.

**Fix.** A track is a buoy only while it is stopped, and within 60 m of where it was first shown, beyond its uncertainty. A zone also tests the straight way since the last step
that was sure of the vessel, up to 30 s before, unless the track has jumped.

**Cost.** A buoy that drifts off, or is moved, is a vessel until its track ends. The drill finds the same entries and needless alerts as before.

**Tests.** `TestAVesselUnderWayWithABuoysMMSIRaisesAlerts`, `TestOnlyWhatKeepsItsPlaceIsABuoy` and `TestACraftThatCrossesAZoneBetweenTwoStepsRaisesAnAlert`.

**Attacked.** 1,500 random craft crossed zones 4 to 44 m wide, at up to 30 m/s, with a step every second or every five. A dark one that was first seen inside, and had left before its track was 5 s old, raised nothing.
It now does (`TestADarkCraftThatIsFirstSeenInsideAZoneRaisesAnAlertThoughItLeavesAtOnce`). Six others were missed: each had a buoy's MMSI, made 2 knots, and was still within a buoy's swing of where it was first shown.
A vessel with a buoy's MMSI and a wide ellipse, as a doubted broadcast has, passed for a buoy at 10 knots. Only an ordinary error is now allowed for (`TestAWideEllipseDoesNotMakeABuoyOfAVessel`).
In a crowded harbour, a craft's track could end in a neighbour's. Its open alert passed on, and hid that vessel's own entry. Now it ends, unless the heir is a new track
(`TestAnAlertOfALostNeighbourDoesNotHideAnEntry`). Seeds 711 to 716 of `harbour+real+incidents` then raise 624 of 644 entries in time, as bd2a8d3 does, in place of 613. A vessel whose two old tracks merge inside a zone keeps only the survivor's alert.
