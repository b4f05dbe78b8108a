# S-101 Mail that a waiting final took never reached the live pictures

**Found by** an independent test of pictures and sectors.

**How it showed.** After a sector paused for 15 s, an anchored ship was in all of 50 finals and in no live picture.

**Cause.** A letter for a second that had been cut went only to its waiting final. The live memory takes no reports from the final one.

**Fix.** The next live step reads such letters, moves and leap marks too. Snapshots hold them.

**Test.** `TestMailThatAWaitingFinalTakesReachesTheLivePictures`. On six real nodes the ship is now in all 50 live pictures.

**Cost.** A second of such letters in a snapshot.
