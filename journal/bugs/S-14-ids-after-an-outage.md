# S-14 After an outage of over 90 s, vessels got new ids without `was`

**How it showed.** A vessel had the same label and MMSI, and was where it had been heading. Its id outlasted an outage of 90 s, and not one
of 100 s.

**Cause.** A silent site's strands are forgotten after 90 s, and the ids went with them.

**Fix.** A memory keeps the ids of forgotten vessels for 30 minutes. A new vessel gets one back if it has the same MMSI and can have sailed
there, or if it has the label of a site that had fallen silent and has roughly held its course. Keeping the strands for longer was rejected,
since new reports are drawn to them.

**Cost.** A new list in checkpoints, of at most 50,000 labels of 64 bytes.

**Test.** `TestAVesselKeepsItsIDOrListsItAfterAnOutageOfTwoMinutes`, `TestALabelGetsItsIDBackAfterAnOutageOnlyWhereItWasHeading`.

**Attacked.** Outages of 20 to 110 s on simulated coasts broke it: a vessel lost its id if it had turned, or if the first site to return knew it by a new label. That is [S-26](S-26-ids-in-an-outage.md), which is fixed.
