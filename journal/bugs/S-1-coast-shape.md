# S-1 An edit of the coast file cut the sectors anew

**How it showed.** With a 241st site in the file, the eastern half of the coast restarted empty: a quarantine was lifted, and a repeat was
accepted twice. With one site fewer, a sector's sites and history vanished (H-6).

**Cause.** Each node worked out the sectors from its own file at every start, and the seams depend on all the sites.

**Fix.** The tree of seams, with its sectors and the names of their heirs, is now a `coast.Shape`. The first node to ask logs it as the note
of `s1`, which every node hears and which older nodes pass on unharmed. Each node keeps a copy in its history, and so does a backup. A later
file is laid out in that shape: its bounds may move, and a lower `sites_per_region` cuts regions further. A node without a copy runs no
replica until it has learned the shape, and starts itself again if it had guessed wrong. A cluster of an older version has logged no shape,
so the layout is found from the fingerprint in its rules, trying the file's sites and then those in the handovers. If none fits, the node
waits and says which file it needs. The record that founds a sector now also lists the other sectors' sites, so that a replay does not
depend on the present file.

**Cost.** A new file, `history/shape.json`; a note of about 60 bytes a region in every beat; a new field in the rules record. A new cluster
takes a few tenths of a second longer to start. `borders`, `sites_per_sector` and a higher `sites_per_region` now do nothing after the first
start.

**Test.** `TestA241stSiteInTheCoastFileLiftsNoQuarantineAndForgetsNoReport`,
`TestTakingThe241stSiteOutOfTheCoastFileLosesNoReportAndNoOtherSite`, `TestTheBordersOutlastAnEditedFileOnAnEmptyDiskAndWithoutAShape`, and
`internal/coast/shape_test.go`.

**Attacked.** These kept the borders, a quarantine and every saved report: a rolling upgrade from the last release on a divided coast, with an edited file and a gateway on an empty disk;
an upgrade of all nodes at once with an edited file and an empty disk; a restore of that release's backup; and wider bounds with a lower `sites_per_region`, then a division, another edit and an empty disk.
Four nodes that were founded with four different files agreed on one shape, three times out of three.
One case failed. That release's backup under an edited file waited for the old file for good, since a restored node has no handover to find the old sites in. It now finds them in the
newest checkpoints. `TestABackupWithoutAShapeIsRestoredUnderAnEditedFile` holds that.
