# S-7, P-3 and P-4: a hurry missed alerts, and nothing said which seconds had no revision 0

**How it showed.** During a hurry a craft ran through a zone, and no alert was raised. A shed second got the same 404 as one yet to come, and no node counted or logged it.
A revision 0 from within an outage, which no console had been shown, took up to 30 s to replay, or got a 503.

**Cause.** The watch was skipped with the live step. One error stood for three cases. The seconds of an outage were not stored, so each was computed again from a checkpoint.

**Fix.**
- The next live step draws the seconds that were shed, as it would a revision, and the watch reads each in turn. Their alerts are up to 4 s late.
- A revision 0 that an outage has passed over is not published, and is treated like one that was shed.
- Every node answers for both with a 404 that says "never published". History knows from the stretch's stored tracks, without a replay.
- `coastpic_hurries_total` and `coastpic_unpublished_seconds_total` count them, and each replica logs a warning.

**Cost.** A hurry saves less, since tracks are drawn and alerts run for every second: that took about a tenth of a recovering node's 2 cores. A second that an outage passed over can no longer be had as revision 0; its final can.

**Tests.** `TestAHurryCostsNoFinalAndNoAlert`, `TestEveryNodeHasEverySecondsRevision0ThoughAllAreTooSlow` and `TestASecondThatAnOutagePassedOverIsCountedAndWasNeverPublished`.

**Still open (P-3).** A hurry still sets in after long outages on busy nodes, and four seconds in five then have no revision 0.

**Attacked.** Four minutes of `demo` ran with a hurry in four seconds of five, and without. All 250 finals were the same, and 65 alerts were raised for 66. Among the first 45, every
zone, distress, lost, `ais_off` and spoof alert came within a second of its time. Collision alerts differ a little, since the live memory takes other steps: one was gone, one was new, and two moved by 3 s and 11 s.
