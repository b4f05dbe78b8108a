# W-58 A small lie raises its alert minutes later than it did (now an error rate)

**How it showed.** The fix of [W-35](W-35-needless-spoof-alerts.md) changed the inputs of five tests of the `spoof` alert, and their old forms fail.
So the cases were played through the real tracker: one vessel at 4 m/s in open water, three radars with a sigma of 15 m, and one receiver. These are the seconds from the start of the lie to its alert.

| the broadcast | c1e47aeb | 13008c41 |
| --- | --- | --- |
| drifts 80 or 120 m off, at 3 m/s | 69 | 424 |
| leaps 120 m | 51 | 406 |
| was always 100 m off | 96 | 435 |
| has no vessel, and sails 100 m from a dark one | 106 | 440 |
| has no vessel, and lies still 100 m from a dark one | 424 | 911 |
| drifts 200 or 500 m off | 69 | 97 |
| leaps 200 or 800 m | 47 | 47 |
| was always 200 or 800 m off | 62 | 62 |

In both, a broadcast with no vessel that lies still and alone had no alert after 1,000 s.

**Cause.** `alerts/spoof.go` asks 400 s of any broadcast within 150 m of its echo, and 900 s of an unseen one within 120 m of a vessel. That took needless alerts among hulls from 38 to 12.
The drill could not show the cost, since its spoofers all lie by 200 m or more.

**Fix.** The tracker decides what is displaced (`Step.DisplacedM`): 60 m more than the vessel's length where no mix-up of echoes can explain it, and otherwise 150 m as before. A tug keeps 150 m.
A broadcast at rest is hidden by a vessel within 80 m, not 120. A plain 80 m in place of 150 was tried first, and raised four needless alerts on seed 702, where this raises one.

**Tests.** `TestABroadcastALittleOffItsEchoSoonRaisesAnAlert`, which passes at c1e47aeb, passes again. `TestABroadcastFarFromItsEchoSoonRaisesAnAlert` holds the rest.

**Cost.** More honest craft are accused: 9 for 2 in [four fresh drills](W-224-a-break-cancels-a-loss.md), where the seeds that it was made on had shown no rise. The bay's six lay 50 to 150 m from the echo taken for theirs for 45 s, as a small lie does.
Nothing that we tried tells the two apart, and a missed lie is worse than a needless caution.

## Can both be had?

The same scenes were run on both commits. Under way, lies of 80 to 120 m raise their alerts in the very second that c1e47aeb did: after 70 s by drifting, 49 by leaping, and 104 if always false. `TestTheSmallestLiesRaiseAnAlertAsSoonAsTheyEverDid` holds that.
A lie of 100 m at rest takes 438 s, where it took 415. We did not shorten its 400 s of proof to fit that one scene. `TestASmallLieAtRestRaisesAnAlertOnceItIsProven` holds that. Row 7 of [the scoreboard](../scoreboard.md) holds the rate.

We then logged every displaced second of the four drills, with the proof cut to 37 s so as to see near misses too. Six honest craft's alerts came of displacement:

| what might tell them from liars | why not |
| --- | --- |
| the distance | they lay 57 to 160 m off, and the small lies are 80 to 120 |
| a longer proof | four lasted 57 to 95 s, and every small lie would wait as long |
| another broadcast within 300 m | four had one. So had 17 of the 31 displaced broadcasts that were not called needless, and a liar could choose to |
| lying within the hull | true of only one, a ship of 261 m |

Each rule that clears most of them delays some small lies, so the alert stays. With the usual 45 s, the two bays now raise 3 needless `spoof` alerts, where they raised 6, and 0 before the fix.
