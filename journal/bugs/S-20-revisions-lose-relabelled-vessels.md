# S-20 Revisions 1 to 9 leave out labels and vessels, with no fault

**Open.**

**How it showed.** The checker's row *no revision leaves a label out* was broken by one sector with no network. Revision 0 of a second, its final, and the live picture at the revision's cut
all listed a label under one id, and the revision between them lacked it. In 50 s of `bay+real`, 2,178 of 183,721 showings of a vessel were missing altogether, and 7 of 160,273 in `bay`.

**Cause.** Not traced. In the cases that were read, the site's label had changed or moved between the second and the cut. A revision is drawn from the strands of the newest live step,
and `setBack` in `internal/tracking/step.go` gives nothing for a strand that began after the second.

**Test.** `TestNoRevisionLeavesOutALabelOfRealShips`, marked as expected to fail.
