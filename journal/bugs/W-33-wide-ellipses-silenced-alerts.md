# W-33 Wider ellipses silenced true alerts

**How it showed.** On seeds 1 to 3 of `bay+real+incidents` and `harbour+real+incidents`, the drill found 763 close passes where bd2a8d3 found 774, and 32 sinkings for 33.

**Cause.** A collision alert needs a chance of a close pass. A doubted broadcast is widened by 400 m, which makes every pass unlikely, even one head on.
And a vessel is not called lost while another track fits its place. A wide ellipse, on either side, let a vessel that was only passing fit.

**Fix.** A pass that is predicted within the limit is also judged with an ordinary sigma, of 50 m, unless one track is all but lost.
A track stands in for a lost vessel only within an ordinary error, and a broadcast only if its hull is at the place. An anchor's swing allows only for an ordinary error too.
The drill then found 783 passes and 33 sinkings.

**What is chance.** The rest of the difference goes both ways. Zone entries are 37 for 38 on one coast and 289 for 288 on the other; the one that `bay` lost is a slow boat, whose alert came after 12 s.
One rendezvous is lost, since its two vessels are one track for a while. One more switch-off and three more spoofers are found.

**Cost.** About 4% more collision alerts, and no more needless alerts of other kinds. The real recordings raise as many as before this fix ([W-34](W-34-recordings-over-their-allowance.md)).

**The later changes against false broadcasts** took the needless alerts from 29 to 35, and the rendezvous found from 7 to 5. They met two older flaws of the watch, which are now mended.
- A broadcast stays `disputed` for longer. That is weak evidence, which must last 150 s. But one second of stronger evidence asked for only 45 s, and took the weak seconds for its own. Each second now counts at its own weight, except before a jump.
- A meeting's proof began again when a radar's track wandered by its sigma, and was refused once the arrival was five minutes old. A meeting that has begun now gets up to 30 m of slack, and needs no second arrival.

The drill then had 28 needless alerts and 7 rendezvous, and found 53 spoofers where bd2a8d3 finds 51. Later changes to the tracker brought three needless alerts back, which led to [W-35](W-35-needless-spoof-alerts.md).

**Tests.** `TestAMomentOfStrongEvidenceDoesNotCompleteAWeakProof`, `TestARendezvousOutlastsItsTracksErrors`, `TestWhatMakesAPassTooClose`, `TestAWideEllipseDoesNotHideADraggingAnchor` and `TestATrackThatIsOnlyWideDoesNotStandInForALostVessel`.

**Attacked.** The drill's six runs were repeated after the changes for [W-34](W-34-recordings-over-their-allowance.md) and [W-35](W-35-needless-spoof-alerts.md). They found 785 close passes, 34 sinkings and 7 rendezvous.
