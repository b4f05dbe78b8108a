# The tracker, rebuilt

**Outcome.** `tracking` is now a row of stages that one function shows, run by a live memory and a final one. It replaced the old tracker in commit 2cf63dd;
that one's last commit is 85ac058. [Association](association.md), [existence](existence.md) and [the weights](weights.md) have their own entries. This one has the shape, the ids, and the results.

## The problem
The old tracker was accurate on its own simulator and wrong on anything else: see [what the averages hid](what-averages-hid.md). Each revision associated afresh from a
memory 11 s old, and each fault had its own special case, in one object with 84 methods.

## Guests: one mechanism for five
A source that drifts, a tracker's double, the second end of a hull, a stale fix and an operator's merge were five problems. Each is now a group of its own, which
association treats like any other, and which a later stage makes the **guest** of a vessel: listed with it at weight 0, and not shown. Association
needs no notion of a stray source, and a guest that turns out to be a vessel is simply shown.

## Ids
A group keeps its id for as long as it lives. The live memory takes the final's id for the vessel that held the same reports 11 s before.

- **Only strands that have stayed may vote.** At first all did, so a strand that we had rightly moved brought its old vessel's id along. Late changes in revision 0 fell from 1.7 an
  hour to 1.2 on `strait+labels+makes`, and from 2.2 to 1.6 on `foreign-few`.
- **The first seconds cannot be made right.** The final may depend only on the set of reports, and the set does not say which site was slow. So whichever strand founds the id,
  it is sometimes one that the live memory has not heard. Choosing it by hash would change about one dark vessel's id in eight after every cold start; choosing the first
  site's changes none, or all of that site's. The mean is the same. We take the first site's, since an administrator can then list quick sites first. In a
  run of two minutes one such change counts as 30 an hour, so short runs miss the limit of 2 on some seeds.
- An id from the vessel's place would not depend on who was heard. We reckoned that it would still differ for one vessel in ten to twenty, at the edges of its squares, and did not build it.

## A report counted twice
A revision in between looks up each strand's earlier report by the label that the strand then had. A strand remembers only its last change of label, so after two quick changes
two strands could claim one report. The scorer reads only revision 0 and the final, and saw nothing; the live cluster's checker found it within minutes. Each such report now has one
owner (`holders.go`), and a test shuffles labels and arrivals at random.

The checker found a second fault in outages. A coasting track listed all its ended strands, even one whose label had since gone to another vessel. The scorer excuses coasting tracks, and so had passed it.
