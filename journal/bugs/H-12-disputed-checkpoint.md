# H-12 A restart took a checkpoint that nobody had compared

**How it showed.** One replica miscomputed while another was down. That one returned with the wrong state, so the sound replica stood down, and all
three kept a wrong picture.

**Cause.** A restart took the first peer's checkpoint or bookmark. A replica that stood down replaced only its last two stretches.

**Fix.** Before a replica takes a checkpoint, a bookmark or a peer's stretch, it polls the replicas about the last final in it (`archive/dispute.go`).
If they differ and there is no majority, it goes back to the last stretch that they share, and computes for itself. The log is not trimmed of a
stretch until a majority have the same final in it. A replica that is outvoted replaces every stretch that differs, and a copy comes from the peer
that most agree with.

**Cost.** Two or three more questions in a recovery, each of which waits up to 0.5 s for a frozen peer. While two replicas differ and the third is
away, the log grows. Seals have a new field, `final`.

**Tests.** Those in `archive/dispute_test.go`.

**A bug of that fix.** A replica polled one peer's seal, and then copied the stretch from whichever peer was quickest, which could be the faulty one. That made `TestAReplicaThatStandsDownReplacesEveryStretchThatDiffers`
fail now and then. It now copies only a stretch with the final that it polled (`TestAReplicaCopiesTheStretchThatItPolledAndNoOther`). A poll also waits 3 s for a slow replica, where it waited half a second,
so a restart beside a frozen peer can take that much longer.

**Attacked.** A reader could go round the poll: a request for an old picture made a replica copy a disputed stretch, and it then voted with the copy. A stretch that peers offer with different finals is now polled
before any copy of it (`TestAReaderMakesNoReplicaCopyADisputedStretch`).

**With the sound replica away too,** nobody objected, and the faulty one's state was taken. Now a replica that only one other can vouch to, while a third is silent, computes for itself from the last stretch that it has or that a majority held.
No reader makes it copy such a stretch either (`TestARestartBesideOnlyAFaultyReplicaDoesNotTakeItsState`, `TestAReaderMakesNoReplicaCopyAStretchOnOneWord`).
With one node down, a second that restarts so repeats up to about a minute of steps, where it took a bookmark. Its peer serves meanwhile.

**Still open** where one word must be taken. A replica that rests in a storm, or has gained nothing on the present for 8 s, would otherwise never catch up, and the log would never be trimmed ([P-2](P-2-repeats.md), `TestAReplicaThatIsOverwhelmedTakesItsOnlyPeersWord`).
Such a replica cannot check anything, by definition. One word is also taken if every replica answers and no other has computed that far, and by a replica without any stretch while the log has never been trimmed.
A machine that miscomputes in just those moments is not outvoted (`TestAnOverwhelmedReplicaBesideOnlyAFaultyOneDoesNotTakeItsState`, marked).

**Attacked.** Beside a silent replica, a restart passed over even its own bookmark, and repeated 13 finals where 5 would do. With one node down and the other two killed together, the picture waited for that.
It now takes its own (`TestARestartBesideASilentReplicaStillTakesItsOwnBookmark`). By reading, the search for a stretch to go on from ends at the first that the log no longer has, so it does not wait for the silent one.

**A second attempt,** by a developer of history. To refuse one word even when overwhelmed makes the marked test pass, but the wrong picture still wins when both other replicas restart together
(`TestTwoReplicasThatRestartBesideAFaultyOneDoNotTakeItsState`, marked). To refuse it always passed the archive's tests but that of P-2, and was not kept. No replica could then leap to a bookmark that only the foremost has computed,
so all three would run the same steps, which is one cause of P-2: after long outages no picture came again, with no machine at fault. We did not run that load with it.
Nor can the picture wait for the dispute, since none is seen until a second replica has computed the same second.

**Said, since it cannot be fixed.** `status`, and a picture's header `Coastpic-Agreement`, say how many replicas got the same digest for the newest step that they share (`TestStatusAndPicturesSayHowManyReplicasAgree`).
That shows a picture which rests on one machine. It does not show the two marked cases once the others have taken the wrong state: they then agree.

**Flagged, by the [catalogue](../catalogue.md).** The poll about stretches is gone. A replica logs whether it has computed what it stores, and a stretch is `unverified` until two have. One word is now taken only by a replica that is overwhelmed,
or has already leapt over those steps, and never while replicas differ about a stretch. So both marked tests pass. Where one word is taken, another replica computes the stretch again once it is calm, and a difference is named in `status`,
`/v1/history`, a metric and the node's log (`TestAStretchOnOneWordIsUnverifiedUntilAnotherComputesItAndADifferenceIsNamed`). The wrong state is not undone.

**Marked** by `TestAStretchThatTwoReplicasOutvoteIsCorrected`. To correct the stretch would replace pictures and verdicts that were served, and every later snapshot rests on it. So no correction was built.
