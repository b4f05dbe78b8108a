# S-26 In and after an outage, a vessel got another id, or a neighbour's, without `was`

**How it showed.** In a fault run, four ids changed between consecutive finals, three of them within one region. A run of one sector did the same. We replayed the kept history, which gave the same ids.
Then we cut outages of 20 to 110 s into `bay` and `borders`, in one process. After 110 s on `borders`, 35 of about 650 vessels lost their ids.

**Causes.** Mail had no part in it.
1. **A ship that coasted on an old broadcast joined a vessel that was no longer reported.** Both had grown so vague that they fitted, and the ship was then shown under the other's id. Two such ships changed places every second.
2. **Only a strand with a current report handed on its id,** so `was` was empty.
3. **An id was given back only in the second in which a vessel was first shown.** If the first site to return knew it by a new label, the old labels came too late. One misleading label gave it a neighbour's id for good.
4. **A vessel that had turned was not known again,** though all its labels were the same. Nor was one whose old strands were still kept.

**Fix.**
- A group that is no longer reported is revived only by a new report, and is not merged with one that several sites held apart from it (`associate`).
- A group that is left with nothing as good as what has gone hands on its id, whatever that was (`heirsOf`).
- For the 15 s after a vessel returns, its id goes by the best proof: an MMSI, a label on its course, or two labels anywhere in reach. That holds too if only new strands have revived it.

The same outages now lose one id, of a vessel that crossed a border while both sectors were down. That is [S-25](S-25-stalled-mail.md).

**Cost.** After an outage an id can be put right up to 15 s later, and `was` then lists the first guess. Before its last two refinements, the scores of `bay+mixed` and `patchy` were unchanged, and those of `harbour` barely moved.
In 45 s of `coast`, the search for earlier ids took 0.7% of all that `fuse` spent. In a third of those seconds every vessel was young, and so searched for.

**Test.** Those of `internal/tracking/outage_test.go`, and `TestAGroupThatIsEmptiedHandsOnItsIDThoughItsReportsAreOverdue`.

**Attacked.** Twelve vessels lay 80 to 600 m apart, and one, two or all three radars dealt their labels anew in an outage of 120 s, as after a restart. Up to 41 of 72 vessels ended under a neighbour's id, and 3 or 4 with only one such radar. Now none does:
- A site's labels count for nothing if a sample shows most of them on other vessels. One label alone counts only if no other forgotten vessel fits better.
- An id goes to the best proof, and not to the vessel that took it first. A dormant vessel whose id is taken keeps its marks, so that it can get it back.
- No label gives a ship the id of one with another MMSI.

The tests are in `renumbering_test.go`. Some vessels in a crowd still got a wrong id, and [S-32](S-32-ids-after-a-long-outage.md) has since replaced these rules of proof with odds.
In each of the 45 seconds after the return, a final memory that was saved and read again took the same step as the original.
In the fault run of seed 3131, a ship took the id of a dark craft 50 m away when a late report revived that one. The kept reports give the same with aabb038, and both keep their ids now.
