# K-1004 A replica that miscomputes is believed for a time (open)

**Found by** a review of the guides, the journal and earlier runs.

**How it shows.** Replicas publish before they compare, so one serves about a second of wrong pictures. With no third for 10 s, or beside a witness, both serve different pictures for good. The brief: "identical versions".

**A fix to try.** Serve a picture once a second digest has come, or after 100 ms marked `AGREE 1`. With no third, let each compute again from the last agreed snapshot.

**Test.** `TestAReplicaThatMiscomputesServesNoWrongPicture`, marked.
