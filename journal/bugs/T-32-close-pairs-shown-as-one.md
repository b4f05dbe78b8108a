# T-32 Close pairs that different radars saw were shown as one vessel

**How it showed.** Two radars shared one vessel, and each saw one vessel of three pairs that kept station 120 to 200 m apart. The picture had 4 tracks for the 7 vessels, where bd2a8d3 had 7.
With a dozen vessels or more, bd2a8d3 joined such pairs too.

**Cause.** When many of a site's tracks are in no group with another feed, the audit pairs each with the nearest vessel that lacks the site, as they would be if it were far too sure of itself.
Those guesses inflated both radars, and the inflated tracks then passed association's gate. The allowance for hulls had no part in it.

**Fix** (`audit/search.go`). Under a dozen vessels the audit makes no such guesses: the tracks are widened towards each other, and both are shown.
With more, the guesses must be twice as many as the vessels that the site places closely, since errors that are large enough to lose a track seldom do that.

**Cost.** One coast is known to miss through it (below). Otherwise 33 runs of loops and understating sites, and 200 small random coasts with their faults, miss promise 5 on the same seeds as before.

**What remains.** Pairs that all have one gap, with no shared vessel to speak against it, give the reports of a misaligned radar, and are joined as before ([T-17](T-17-misaligned-radar-on-a-quiet-coast.md)).
So are two tracks within about five sigmas of each other.

**Test.** `TestClosePairsThatDifferentRadarsSeeStayApart`.

**Attacked.** On seed 32682 of `random` both of two radars are out of line, one in bearing and one in range, on 8 vessels. No one distortion explains that, and the guessed pairs used to inflate both.
Now 95.7 to 97.8% are inside, where 99% were. Guessing again under a dozen vessels gave only 98.3%, and is what hid the close pairs, which was the worse error. So the fix stays, and the seed is in `TestTwoFaultsOnAQuietCoastAreCovered`, which is marked as expected to fail.
