# T-244 A false broadcast that sailed from its anchored vessel was believed

**Found by** an independent test of the fusion's fixes.

**How it showed.** It moved off at 1.5 m/s, and said so. It was not `disputed`, and its vessel was outside the bound.

**Cause.** [T-103's fix](T-103-distress-at-a-buoy.md) parted the two, and nothing doubted the broadcast after that.

**Fix.** An echo remembers the broadcast that lay at rest on it. If that sails off unseen where a radar watches, both are shown, and the broadcast is `disputed` and reaches the echo (`berth.go`).

**The alert** then took 400 s, since the detector was not told of the echo that was left. That way now counts as a displacement (`Step.DisplacedM`), which takes 45 s.

**Test.** `TestABroadcastThatSailsOffUnseenFromItsAnchoredEchoIsDoubted` and `TestABroadcastThatSailsFromItsAnchoredEchoUnderOneRadarRaisesAnAlert`.

**Cost.** An honest yacht that radars miss is disputed too, and raises that caution, for up to 3 km from the buoy that it lay at.
