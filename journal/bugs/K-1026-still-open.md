# K-1026 A replica that miscomputes is believed for a time (open)

**Found by** a review of the guides, the journal and earlier runs.

**How it shows.** A dispute that the recorder cannot decide hides every vessel for up to a minute.

**Test.** `TestADisputeThatNoThirdReplicaDecidesLeavesSomePicture`, marked.
