# H-321, H-322: One node alone carried a restore's credentials and logbook

**Found by** an independent test of the administrator's tools.

**How it showed.** With no fault, a restore of five nodes could leave the logbook empty for good (H-321). If one node was lost just as the restored cluster formed, the others were ready, and refused every issued token (H-322).

**Cause.** The fix of [L-100](L-100-a-foreign-directory-was-logged.md). A node carries its backup into a cluster only if it has heard from all others that there is none. But the first to hear that founded one at once.
So the others heard of a cluster first, took it for a stranger, and set their copies aside.

**Fix.** No node founds a cluster until every node has heard that there is none. Beats have a new field for that, `Undecided`, which older programs never set.

**Test.** `TestARestoreKeepsTheTokensAndTheLogbookWhicheverNodeIsLostAsTheClusterForms`. Both of the finder's scripts pass, and in each restore that we read every node was a founder.

**Cost.** Founding takes one or two beats longer. Restored nodes no longer restart once.
