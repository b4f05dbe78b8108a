# The existence of young tracks

**Problem.** On `few+hulls`, radars state 0.995 for their clutter. Tracks that said they were 50 to 99% likely to be real were real 9 to 21% of the time (seeds 2 to 4).
Nearly all were dark, under 40 s old, and one feed's. [To hide them](bugs/K-13-false-tracks.md) costs two true seconds for each false one.

**Decision.** Such a **newcomer** states no more than the share of its site's newcomers that lasted a minute, counted in seconds shown and fading over ten minutes.
Showing and alerts go by the figure without the cap (`Step.Belief`), since an existence under 0.5 silences `collision`.

| tried, on revision 0 of those seeds | worst overstatement in a band of 100 track-seconds or more |
| --- | --- |
| no cap | 0.83 |
| a fixed cap of 0.2 | 0.27 |
| the site's share. A site with no record is believed, and what it reports in its first 10 s has no cap | 0.74 |
| the same, with a cap on those too | 0.63 |
| and a site with no record has 0.5 | 0.36 |
| **and it has 0.25** | **0.13** |

The last leaves one band of 88 track-seconds at 0.27. On seeds 2 to 7, the test's worst band goes from 0.80 to 0.18.

**The wrong guess** was that a record would come soon enough. A false track must end before it counts, and a quiet site has few. So the starting figure does much of the work.
The record is what lets a clean site rise again, which a fixed cap would not: one newcomer that lasts takes it to 0.85.

The vessels that a site reports in its first 10 s were there before, and nearly all last. They would hide the clutter that follows, so only those that end are counted.

**Cost.** After a start, each dark vessel that one feed sees states 0.25 or less for 40 s. The record is kept in the memory, and not in a lesson, so an upgrade starts it again.
The work is one comparison for each old local track, where the sites are already being learned.

**Left.** The low bands understate on most coasts, as they did: on `random-honest` 1 to 12, tracks that stated 0.10 were real 65% of the time before the cap.

**Tests.** `TestNoBandOfExistenceOverstatesMuchOnHonestCoasts`, `TestANewcomerIsNoLikelierThanItsSitesEarlierOnes` and `TestTheCapOnNewcomersSilencesNoCollision`.
