# H-6 A coast file with fewer sectors hid a sector's history

**How it showed.** A disused site was taken out of the file, and two sectors became one. Exports answered 200 without the other sector's
reports.

**Cause.** The archive opened only the sectors of the present file.

**Fix.** The sectors are those of the logged shape, whatever the file says. See [S-1](S-1-coast-shape.md).

**Cost.** As for S-1.

**Test.** `TestACoastFileWithFewerSectorsLosesNoReport`.

**Attacked.** All three nodes were killed and given the smaller file at once, with `shape.json` deleted from two and the third emptied. Every node exported every report.
