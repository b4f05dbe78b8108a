# E-1009, P-1108, C-1030, E-1018, P-1103, E-2180 A ship that leaves cover goes back to an old fix, or takes another id

**Found by** staged scenes on real nodes, through the interface and in the console. E-2180 was found by seeded scenes of ships that go in and out of cover.

**How it showed.** A ship was followed live, and vanished. Her id was back at her berth, with a sigma of 70 m and an old `seen_ms`. On two sectors she had a new id, with no `was`.

**Cause.** A live track only hid the late fix while it lasted, and left nothing. Her id lasted only because a coast of one sector gave each new track its remote id in advance.

**Fix.** Each final notes a live fix for each track with an MMSI, with its id, and every sector is told. A remote vessel goes on from the newest of its fixes, late or live. The id in advance is gone. See [the design](../remote-vessels-as-state.md).
E-2180 was the same jump in revision 0 after the first fix of this: a track of five seconds had ended before any final had it. The live steps now keep such tracks themselves.

**Tests.** `TestAShipThatLeavesCoverStaysWhereItWasLastMeasuredAndKeepsItsID`, `TestAVesselThatHasALateFixIsShownOnceAsItCrossesABorderInAndOutOfCover`, `TestAShipThatIsInCoverForOnlySecondsDoesNotGoBackToItsOldFixInRevision0`.

**Cost.** The design has the figures. In revision 0, `seen_ms` can still go back by up to 12 s for the first seconds after a track ends.
