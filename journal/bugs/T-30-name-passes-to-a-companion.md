# T-30 A boat that radars lost gave its name to its companion

**How it showed.** An honest boat sailed 200 to 600 m abreast of a dark vessel, and the radars lost it. After 20 s it was listed with the other vessel, with a sigma of 10 m.
When the radars found it again, it stayed `disputed` and wide for as long as the two kept station. bd2a8d3 does the same.

**Cause.** An unseen broadcast is taken to be sent by a dark vessel that keeps station with it. Nothing remembered that the radars had seen both vessels at once.

**Fix.** A broadcast remembers when it last lay on echoes that had long been its own. A vessel that was already held 10 s before then, and has no bond with it, is not taken for its sender.
It is still `disputed` while unseen, and its ellipse still reaches that vessel. A broadcast that leaps, or leaves its echo, forgets that time.

**Cost.** A false broadcast that has long ridden a vessel which then vanishes is shown apart from its sender, wide and `disputed`. The tracker's memory has one more time for each vessel.

**Test.** `TestABoatThatRadarsLoseDoesNotLendItsNameToItsCompanion`.
