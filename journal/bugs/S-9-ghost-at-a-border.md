# S-9 A label that moved far across a border left a ghost behind

**How it showed.** A transponder's first fixes were 10 km wrong, across a border. For two minutes the finals showed its label in two tracks.
A fast craft that was seldom reported went missing at a border.

**Cause.** A report went only to the sectors near its own position, so the one that had the label's last report never heard that it had
gone.

**Fix.** A sector is told of a move: that a label has a later report somewhere. It then ends the label's track, as if that report had come.
A home notes its own far reports, and remembers where it last sent each label, so that it can tell the others of a leap. To tell too much
changes nothing, so the finals do not depend on the order of the reports. A craft of over 13 m/s is also sent to the sectors that it would
reach in 75 s. Giving the far report itself to the old sector was rejected: what it fused would then depend on the order of arrival.

**Cost.** A new field in letters and in checkpoints. About 60 bytes for each label near a border, copied once a second, and a look-up for
each report of a coast with several sectors.

**Test.** `TestALabelThatMovesFarAcrossABorderLeavesNoVesselBehind`,
`TestALabelThatLeapsBetweenAnySectorsIsShownOnceInWhateverOrderItsReportsCome`,
`TestAFastCraftThatIsSeldomReportedCrossesABorderUnderOneID`.

**Attacked.** Three labels leapt at random among four sectors, in 30 runs of 100 s, and reports up to 9 s late changed no final. But a label that leaps to within 2 km of a border, and away
again before its title has followed, was in two tracks for up to about 10 s. A sector ended only the tracks within 1 km of its waters, since it was not sure to hear of the others' moves.
Now the home tells of every label that leaves the reach of any sector that there is or can be, and a sector ends any track within its reach. The tests of [S-23](S-23-ghost-after-a-division.md) show that too.
A second reader found nothing more: see S-23. Mail that is lost takes its moves with it, which is part of [S-25](S-25-stalled-mail.md).
