# S-23 A label that leapt across a border just as that was made left a ghost behind

**How it showed.** A broadcast's last report before a division lay in one half, and its first afterwards far within the other. The finals showed the label in two tracks for minutes. A leap just after an upgrade did the same.
Such leaps also made the finals after a division depend on which reports were logged before it.

**Cause.** A home told of a leap only if it remembered having sent the label to another sector ([S-9](S-9-ghost-at-a-border.md)). The new half got its vessels by the fork, and not by mail, and a handover had no such memory.
Each half also kept the far reports of the open seconds, which it would never have got had they been logged a moment later.

**Fix.** At the fork each half notes where the labels of the open seconds are, and then drops the reports beyond its reach. For as long as the other half can remember an older report, the home tells of a move for each
report whose label has no earlier one in the open seconds. A handover carries the labels' whereabouts.
An earlier attempt told only of each broadcast's first report. It left 3 random runs of 16 with a label twice, and 15 with finals that depended on the order of arrival.

**Cost.** A new field in the handover. A division copies the open reports once, and for 8 minutes afterwards each slow or new label's report is a line of mail. On `coast+real`, a half that accepted 22,000 reports a second told of 120 to 180 moves a second, beside 400 mailed reports.

**Test.** `TestALabelThatLeapsAcrossANewBorderLeavesNoVesselBehind`, `TestALabelThatLeapsJustAfterAnUpgradeLeavesNoVesselBehind`, and
`TestLabelsThatLeapAboutBordersOldAndNewAreShownOnceInWhateverOrderTheirReportsCome`, which has also passed on 300 seeds.

**Attacked.** Replays around a fork, fast craft and noisy labels at the edge of the reach were gone through by reading, and nothing was found. `borders` with seed 21 scores as at f295aa3, and with `+real+makes` within 0.05 points of its misses and doubles.
