# S-23 A label that leaps across a border just as that is made leaves a ghost behind

**Open.** It takes a broadcast whose last report before a division lies in one half, and whose first afterwards lies over 2 km within the other, as when a wrong fix is put right.

**How it showed.** The finals showed the label in two tracks for the remaining 160 s of the run. By the constants, a moored one's ghost lasts 6 minutes.
Such leaps also make the finals after a division depend on which reports were logged before it.

**Cause.** A home tells of a leap only if it remembers having sent the label to another sector ([S-9](S-9-ghost-at-a-border.md)). The new half got its vessels by the fork, and not by mail.
A handover has no such memory either, so by the code a leap in the first report after an upgrade does the same.

**What was tried.** For as long as a report is remembered after a division, the home told of each broadcast's first report as a move. That passed the test below. But with random leaps and two rounds of divisions,
3 runs of 16 still showed a label twice, and in 15 the finals still depended on the order of arrival. It also mails a move for every broadcast at the moment of a division, which has not been measured under the full load.
It was taken out again. A whole fix needs the home to know where each label was at the fork, which only the final memory does, 11 s later.

**Test.** `TestALabelThatLeapsAcrossANewBorderLeavesNoVesselBehind`, marked as expected to fail.
