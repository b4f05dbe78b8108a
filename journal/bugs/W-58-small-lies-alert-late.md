# W-58 A small lie raises its alert minutes later than it did (fixed)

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

**Fix.** We listed the honest broadcasts that lay 80 to 150 m from "their" echo for 25 s or more in six drills. Nearly all had an echo of their own under them, or the other echo was one feed's, in a crowd, or a long hull's.
The tracker knows all that, so it now decides what is displaced (`Step.DisplacedM`): 60 m more than the vessel's length if none of those holds, and otherwise 150 m as before. A tug keeps 150 m.
A broadcast at rest is hidden by a vessel within 80 m, not 120.

| the broadcast | c1e47aeb | 13008c41 | now |
| --- | --- | --- | --- |
| drifts 80 or 120 m off | 69 | 424 | 71 |
| leaps 120 m | 51 | 406 | 50 |
| was always 100 m off | 96 | 435 | 109 |
| lies still 100 m from a dark vessel | 424 | 911 | 439 |
| drifts 200 m off | 69 | 97 | 71 |

On `harbour+real+incidents` 702 and 721 to 725, and the bay's 721 and 722, there are 10 needless spoof alerts, as before, and 80 spoofers of 80 are found.
A plain 80 m in place of 150 raised 4 on seed 702, where this raises 1.

**Tests.** `TestABroadcastALittleOffItsEchoSoonRaisesAnAlert` and `TestABroadcastFarFromItsEchoSoonRaisesAnAlert`.
