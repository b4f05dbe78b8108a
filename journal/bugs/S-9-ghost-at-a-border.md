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
