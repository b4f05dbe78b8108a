# S-32 After a long outage, a vessel lost its id, or took a neighbour's (flagged)

**How it showed.** After an outage of two minutes, one vessel in twenty in a harbour came back under a neighbour's id, with that one's notes. It is what remained of [S-26](S-26-ids-in-an-outage.md).

**Cause.** A vessel was known again by its labels, and its place only had to be within some hundred metres. But trackers exchange and reuse labels meanwhile, so two labels could outvote a berth, or even an MMSI.
After a shorter outage, the first report that continued a strand brought the id with no check at all.

**Fix.** A vessel that has gone unreported for 15 s gives up its id (`gone.go`; 30 s since [S-34](S-34-ids-in-a-short-outage.md)). Each pair of such a vessel and one that appears is given odds, mostly by motion and MMSI, and a little by labels (`resemble.go`).
An id goes back only if its pair is ten times likelier than all the rivals of both, a newcomer included (`recognise.go`). For five minutes that needs no label. The polls of sites' labels are gone.

We cut 115 s out of six recordings, and asked of the truth whose id each vessel had in the finals, 20 to 25 s after the reports resumed. They were `harbour` (seeds 11 and 12), `bay+mixed+labels+real` (13), `borders` (14),
`strait+labels` with 500 in the strait (15) and `few+labels` (16). The odds were chosen on other seeds.

| | dark: kept its id | new | another's | broadcasting: kept | new | another's |
| --- | --- | --- | --- | --- | --- | --- |
| with no outage | 939 | 18 | 6 | 1,957 | 6 | 22 |
| before | 749 | 171 | 49 | 1,916 | 33 | 36 |
| now | 899 | 53 | 14 | 1,951 | 15 | 20 |

So the outage added 57 wrong ids to the tracker's own, and now adds 6. In revision 0 there were 82 in all, and are 34. After 60 s, two of the recordings had 19, and have 8; after 20 s, 4 and 3.

**Cost.** Memories and checkpoints have seven more numbers for each vessel. For 15 s after an outage of the full coast, each step takes about 0.1 s more of one core.

**What no rule can fix** is now [flagged `reacquired`, or listed in `maybe_was`](../reacquired.md). Vessels that cannot be told apart get new ids, without `was`. A few get wrong ones: they have crossed, or come to lie where another should. Two boats that exchange berths and labels send the very reports of two that have stayed,
so no rule is right about both, and the only one that is never wrong gives no dark vessel its id back. To ask for odds of 25, and count up to six labels, saved 6 of 47 wrong ids on seven recordings, and cost 49 more new ones.

**Test.** Those of `renumbering_test.go`, of which `TestTwoBoatsThatChangeBerthsAndLabelsInAnOutageAreFlagged` has the case that cannot be told, and those of `gaps_test.go`.

**Attacked.** We found three things that the fix had made worse, and mended them.
- After an outage of only 16 s, all 25 boats of a marina under one radar got new ids, though nothing had changed: each was outvoted by its neighbours. Between two vessels that have all their labels still, a rival now counts only as the exchange of both (`TestBoatsInAMarinaKeepTheirIDsThroughAnOutage`).
  On five other recordings, with 2,900 vessels, that changed nothing after 45 or 115 s. After 20 s, 21 had another's id, against 19.
- A moored ship whose radars came back well before its next broadcast lost its id without `was`, after an outage of three minutes or more. It now lists it from that broadcast on (`TestAMooredShipListsItsIDOnceItBroadcastsAgainAfterALongOutage`).
- One site could make 25,000 tracks go, and keep a heap of new ones beside them. A second then took 0.5 to 1.1 s of two cores, against 0.07 s. The search now has a million tries in all, and it takes 0.2 to 0.6 s.

Ships that broadcast every three minutes kept their ids through outages of 16 to 100 s, and through those of the radars or the receiver alone. We did not try a division.

On the cluster, seed 3181 of `faults --outages --scenario bay+attacked` now counts 15 ids of revision 0 that change without `was`, where it counted 2 before these fixes. Its finals have none. A second run counted 12.
The examples were all in the first picture after a gap of 28 s: vessels in a lane had given up their ids, and none was plainly itself. The fix of S-34 leaves them their ids, and that seed then counted 1.

A moored ship whose radars returned first had a new id until its next broadcast, since their labels had been forgotten while it coasted on the last one. It is now listed as soon as its radars fall silent
(`TestAMooredShipHasItsIDAtOnceThoughItsRadarsReturnBeforeItsBroadcast`). If they have new labels for it after five minutes, it still waits for the broadcast: another boat may have taken the berth.
