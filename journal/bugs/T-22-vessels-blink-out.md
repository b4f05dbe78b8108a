# T-22 The vessels of a site that repeats its positions blinked out

**How it showed.** A radar looked every 5 s, and repeated its tracks in the scans between. Its vessels were missing 40% of the time. With positions rounded to 50 m and a few slow vessels, they were missing up to 47% of the time.
It came with the fix of [T-4](T-4-hung-tracker.md).

**Cause.** Three scans in which nothing moves show a hung tracker, and what only that site reports is then removed at once.

**Fix.** A site that has paused and moved on is given twice its longest pause before it is called hung. Its stuck tracks are widened meanwhile. Only short pauses count: ten scans, or fifty with one or two vessels.

**Cost.** If such a site does hang, its vessels are shown, widened, for that much longer. The tracker's checkpoint has one more number for each site.

**Left.** The vessels still blink out in a site's first pause, and in each pause that is longer than those.

**Test.** `TestATrackerThatRepeatsItselfBetweenLooksKeepsItsVessels`.
