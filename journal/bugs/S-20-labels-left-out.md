# S-20 Revisions 1 to 9 left out labels and vessels, with no fault

**How it showed.** Revision 0 of a second, its final, and the live picture at a revision's cut all listed a label under one id, and that
revision lacked it. In 50 s of `bay+real`, 2,178 of 183,721 showings of a vessel were missing altogether. Tracing it also showed a revision
that fused another vessel's report, 3 km away.

**Cause.** A revision is drawn from the strands of the newest live step, and a strand remembers little of its past. One that had since been
superseded or had begun anew gave nothing. A label that had changed hands could go to a strand that was not shown, or to one that had a
third label then. And a report that was far off then, of a strand that is sound now, drew the vessel so far that it was dropped.

**Fix.** A superseded strand counts for the seconds before that. A contested report goes to a strand that is shown, first to one that surely
had the label, and never to one that was somewhere else. A report that nobody owns is listed with the label's present strand if it lies
nearby, and has weight only for want of a better. Reports that draw a vessel far from its consensus lose their weight.

**Cost.** A second look-up for each strand whose label has changed, in revisions in between alone.

**Test.** `TestNoRevisionLeavesOutALabelOfRealShips`. Runs of 30 s of eight scenarios, with 3.1 million labels owed, then lacked none. A vessel is still left out if it lay
in another region than where the live step expects it, and over 500 m away.

**Attacked.** On three live sectors under 12 faults, the checker looked for 491,952 labels in revisions 1 to 9, and found them all.
