# S-750 A merge made a final depend on when its mail came

**Found by** a developer, in reading the code for the cause of [W-751](W-751-second-of-effect.md).

**How it showed.** A merge joined a label of each sector's site. After an outage of both, the neighbour's letters came some seconds late, and its site had given that label to another vessel.
No mail was missed, and no final had a flag. Yet in 4 of 120 random outages the finals differed from those of prompt mail: for 2 s in two, and for good in two. That was in a simulation of two sectors. It was not seen on real nodes.

**Cause.** The rulings follow their labels' reports as each final is cut. A final that waits takes more letters, and the rulings never read those. So they took a label for another vessel's at another second.

**Fix.** Each ruling keeps what it has read in the finals that wait. Letters are added to that, and it is followed again as each final stops waiting. All 18,728 unflagged finals of those 120 outages are then as with prompt mail.

**Considered.** To count such a letter as missed is simpler, but any merge at a border would then leave an ordinary outage `unheard` for 451 s. To follow only once a final has its mail would leave the live steps without the labels' reports for up to 90 s.

**Tests.** `TestAFinalThatWaitsForMailFollowsAMergeAsIfThatHadComeInTime`, and `TestASectorResumesToTheSameBytesWhileAMergeWaitsForMail`.

**Cost.** A ruling in a snapshot has two more optional fields, which are empty unless a final waits. Each final follows its rulings twice.
