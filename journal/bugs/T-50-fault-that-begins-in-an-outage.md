# T-50 A fault that began in an outage was believed for some seconds after it

**Found by** the tester of the promises, in runs 111 and 112.

**How it showed.** A radar's range, or a receiver's clock or tracker, went wrong during an outage of 30 to 60 s. The next 10 s of revision 0 had an ANEES of up to 3.5, or only 95% inside.

**Cause.** A fault that begins between two scans shows as a jump. After a silence it does not, and the site kept its good name until the audit, which works on finals, looked again.

**Fix.** A site that returns from a silence of over two scans and 10 s counts as one that the audit has not looked at. Until three looks, the tracks that rest on it are widened by 1.5 s along their courses, and by 80 m if one feed alone sees them and no broadcast has the weight.

**Cost.** Those wider ellipses, in three finals, and in revision 0 for about 3 s, or 14 s if the site sends no backlog. The audit looks at the site every second for 10 s. One more time for each site in checkpoints.

**Test.** `TestARadarWhoseRangeGoesWrongInAnOutageIsDoubtedFromItsFirstScan`. It failed first.

**Closed by [the bound](../bound.md).** After a silence a site's offsets go back to their tolerances, so its lone tracks are `unchecked` until shared vessels have checked it again. See `TestSharedVesselsCheckARadarForThoseThatItAloneSeesUntilItFallsSilent`.

**A stated limit.** A broadcast that turns false in the outage, by less than its vessel could have strayed, gives the reports of an honest one, so only radars can tell.
On one simulated coast, a spoofer was 843 m off and unflagged in the first second. Such a track is `unconfirmed` and `unchecked`, with one witness: see `TestABroadcastThatTurnsFalseInALongOutageIsNotVouchedFor`.

**With a radar back too,** a broadcast that was 843 m off was `disputed` only from its third second. After two minutes at 10 m/s that is also an honest turn of 40 degrees, so we did not tighten the rule for leaps.
But the radar still has the ship's label on the ship's course. If nothing sees the broadcast, that echo now gets even odds at once (`belied.go`). They fade as any others do, so a reused label costs a short `disputed`.
See `TestABroadcastThatTurnsFalseInAnOutageIsDisputedOnceARadarBeliesIt`, and `TestAShipThatStraysInAnOutageIsNotDisputedWhereARadarSeesIt`.
