# T-45 A long silence made the tracker forget that a broadcast is false

**Found by** the tester of the promises, on a live cluster.

**How it showed.** A broadcast leapt 1 km, and was `disputed`, with a sigma of 712 m. After an outage of 120 s it had the same id, no flag and a sigma of 8 m, and outside radar cover it stayed so.
With six spoofers among 80 vessels, the first 10 s after an outage of 148 s read ANEES 1,408, with 20 gross errors. Outages of up to 90 s did no harm.

**Cause.** The doubts lived only in the broadcast's strands and vessel, which are dropped after 90 s of silence. New rules and a `skip` dropped them too.

**Fix.** A memory lists the broadcasts that are in doubt by their MMSIs, for two hours after it last heard them (`tracking/distrust.go`). One that is heard anew, within reach of where it was, gets its doubts back. The list is among the lessons that new rules are handed.

Offline, on four of the tester's coasts with outages of 150 and 400 s, the first 10 s read ANEES 0.47 to 1,722 before, and 0.18 to 0.44 after, with no gross error.

**Cost.** A broadcast that stops lying during the silence stays disputed until radars bear it out. The checkpoint and the handover have a new list. Programs before this one hand none over.

**Tests.** `TestALeapOutlastsASilenceOfAnyLength`, `TestALeapOutlastsNewRules` and `TestAFarNamesakeTakesUpNoDoubtAfterASilence`.

**Attacked** on live clusters. A liar that was silent for 14 to 28 s came back trusted, and so did one whose MMSI was also an honest ship's. Both are mended (`TestALeapOutlastsTheSilenceOfOneSender`).
