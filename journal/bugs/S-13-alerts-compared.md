# S-13 Nothing noticed a replica whose alerts differed

**How it showed.** One replica's live steps overlooked a distress beacon. After 25 s it still listed no alert, where the others did.

**Cause.** Replicas compared only their finals, on which neither revision 0 nor the alerts bear.

**Fix.** After each live step they also compare a digest of its tracks and of the book of alerts and acts. It is of the state, so a replica that has taken a peer's gets the same. One that is outvoted stands down, as for a final.

**Cost.** One more hash each second, of about 150 bytes a track, and four more digests in each status.

**Test.** `TestAReplicaWithOtherAlertsThanTheMajorityDoesNotGoOnServingThem`.

**Attacked.** The stormy logs now have calls for help and negative zeros, and compare this digest after every restore and leap. Of about ninety seeds, most with a sample of the restores, one gave a restored replica another memory of the watch: [W-29](W-29-restored-half-differs.md). Another made a checkpoint that could not be read: [W-32](W-32-checkpoint-unreadable.md).
