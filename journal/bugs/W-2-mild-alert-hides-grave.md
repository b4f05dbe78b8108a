# W-2 A mild alert hid a grave one about the same vessel

**How it showed.** A ship lost command, the watch acknowledged the warning, and the ship ran aground with no emergency. Two ships collided under an acknowledged caution.

**Cause.** An alert was described once, when it was raised.

**Fix.** When a condition has become graver than its alert, that alert ends and a new one is raised, with a new id, so that consoles sound and list it.
Distress worsens at once. A close pass must have the two hulls within 10 m of touching for 3 s, or longer while there is time ([W-34](W-34-recordings-over-their-allowance.md)).

**Cost.** The drill counts 5% more collision alerts (`bay+real+incidents` and `harbour+real+incidents`, seeds 1 to 3), and no more needless ones.
To worsen at the threshold of a warning, 20 m between the hulls, gave 15% more, since passes waver about it.

**Tests.** `TestAShipThatGroundsAfterLosingCommandRaisesAnEmergency` and `TestACloseQuartersCautionDoesNotHideALaterCollisionCourse`.

**Attacked.** A grave alert that a milder cause kept open hid a second danger of its own rank. A ship grounded, drifted off not under command, and grounded again with no new emergency.
An escort that had once been on a collision course could ram under that old, acknowledged warning. Now a rank that comes back after a minute raises a new alert
(`TestASecondGroundingIsAnEmergencyThoughTheShipHasDriftedSinceTheFirst`, `TestAnOldWarningDoesNotHideANewCollisionCourse`).
With radars' errors of 8 m, two boats collided head on under a caution, and only 4 of 142 runs raised a warning. The rule had asked for no gap at all, which hulls 2 m wide seldom show for 3 s on end.
With 10 m, 134 do (`TestACautionDoesNotHideACollisionOfBoatsThatAreNarrowerThanTheirErrors`). With up to 20 m, all but one do, but the Solent goes over its allowance.
The drill now counts about an eighth more collision alerts than bd2a8d3, and finds 2% more close passes.
