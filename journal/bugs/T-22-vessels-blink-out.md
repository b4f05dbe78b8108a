# T-22 The vessels of a site that repeats its positions blinked out

**How it showed.** A radar looked every 5 s, and repeated its tracks in the scans between. Its vessels were missing 40% of the time. With positions rounded to 50 m and a few slow vessels, they were missing up to 47% of the time.
It came with the fix of [T-4](T-4-hung-tracker.md).

**Cause.** Three scans in which nothing moves show a hung tracker, and what only that site reports is then removed at once.

**Fix.** A site that has paused and moved on is given twice its longest pause before it is called hung. Its stuck tracks are widened meanwhile.
That left the first pause, and any of over ten scans. So a site whose tracks have not moved in three scans running is taken to repeat itself between looks.
It is given 15 scans from its first move, and its pauses count up to 30 scans. With one or two vessels, each figure is five times as many.

**Cost.** If such a site does hang, its vessels are shown, widened, for that much longer. The tracker's checkpoint has two more numbers for each site.

**What cannot be told.** Until one of its tracks has moved, such a site is the same as one that has hung, and is called so if other sites' tracks move. Looks that are over 30 scans apart are taken for hangs too.

**Tests.** `TestATrackerThatRepeatsItselfBetweenLooksKeepsItsVessels` and `TestATrackerThatRepeatsItselfKeepsItsVesselsFromTheStart`.
