# W-35 Slightly more honest vessels were called spoofers than before

**How it showed.** Seeds 1 to 3 of `bay+real+incidents` and `harbour+real+incidents` raised 31 needless alerts, where bd2a8d3 raised 29.

**Cause.** Since [T-6](T-6-broadcast-that-was-always-false.md), a broadcast that radars have missed stays `disputed` for minutes, and the watch reads that flag as "unseen".
Of the 24 needless spoofs, about ten were of a vessel that kept station within 100 m of another, where radars take the two for one. The watch allowed for that only if the vessel called itself a tug or a pilot boat.

**Fix** (`alerts/spoof.go`). A second counts as weak evidence, of which 15 minutes are needed, while a vessel under way has a companion: a track that is not `unconfirmed` and moves alike, within 80 m of whose hull it lies.
A jump, a second use of the MMSI, and radars that overrule the broadcast count as before. The six runs then raise 26 needless alerts, and find the same number of spoofers, 53 of 60 (bd2a8d3 finds 51).

**Cost.** A false broadcast that keeps station beside another vessel raises its alert later: one of the 53 came 150 s later, and no other more than 4 s. Its track is `disputed` as soon as before.

**Tried, and dropped.** Not counting the seconds in which the flag is off saved up to four more, and lost a spoofer. So did asking 400 s of a broadcast that was `unconfirmed` and no longer is.
Adding the vessel's own half length to the 80 m let a long ship's own echo excuse it, and delayed that alert by nearly four minutes.

**Tests.** `TestABroadcastThatACompanionMayHideIsGivenLonger`, and `TestACrowdedHarbourRaisesNoMoreNeedlessAlertsThanItDid`, which takes one of the six runs, to be quick.

**Attacked.** A false broadcast was excused for 15 minutes by a ship of 400 m that lay 250 m abeam, by a lost track, and by one that was probably no vessel.
The gap is now measured from the line of the hull, and a doubtful track is no companion (`TestOnlyTheHullOfAVesselThatIsSeenHidesABroadcast`).
A break in weak evidence was counted as strong if strong evidence followed it, and so raised an alert at once. It now keeps its weight (`TestABreakInWeakEvidenceDoesNotCountAsStrong`).
Replayed on 26 runs, that saved 6 needless alerts, and 3 of 345 spoofers had no alert by the end of their runs.

**Then still open.** On seeds that nothing was tuned on, there are about an eighth more needless alerts than at bd2a8d3, or more. The same two scenarios give:

| seeds | needless at bd2a8d3 | now | spoofers found at bd2a8d3 | now |
| --- | --- | --- | --- | --- |
| 1 to 3, before that last change | 29 | 27 | 51 | 54 |
| 701 to 706, likewise | 48 | 64 | 107 | 108 |
| 711 to 716 | 51 | 57 | 112 | 114 |

Most are spoof alerts, for honest craft under way that the tracker disputes for minutes. Counting no breaks at all, and asking 75 s where radars had long agreed, saved 9 more in the 26 runs and lost 4 more spoofers, so we dropped it.
The cure lies in disputing fewer honest broadcasts. `TestABayThatNoRuleWasTunedOnRaisesNoMoreNeedlessAlertsThanItDid` was expected to fail.

**Since.** On real traffic the causes were others, [and are mended](../few-alerts.md#real-traffic): 116 spoof alerts became 12. On simulated hulls it is as it was.
The bay's seeds 701 and 704 raise 6 and 4 needless spoofs, and the harbour's 701 to 703 raise 5: 3.2 and 1.9 in ten minutes for 500 vessels. Seed 704 now meets the marked test's limit, which proves little.

We traced four in the harbour. In each, four or more feeds had seen the vessel and none had missed it, shortly before its alert. `disputed` stayed on for three different reasons:
an unseen count that fades eight times slower on "borrowed" echoes, a quarrel of its sources, and an old leap. So there is no one term to mend.
Asking 400 s of a disputed broadcast that radars now bear out (53f1e4bf) took those 15 to 11, and lost one spoofer of 44, so we dropped it.

**Closed.** The watch read every `disputed` as "radars do not see it", though in most of the needless alerts that we traced several radars saw the vessel at that moment. Now:
- The tracker tells the watch how far each broadcast is displaced from its echo, or has leapt (`Step.DisplacedM`). Over 150 m beyond the hull takes 45 s.
- A broadcast is unseen only while it is `unconfirmed`, and no vessel that is seen lies within 120 m, on any course. Every other dispute takes 15 minutes, or 400 s if its fix has no weight.
- All 12 missed spoofers were moored. A fix counted for 35 s of the three minutes between two, so their proof lapsed each time. A displaced one now counts until the next is due.

The rules were replayed on the seconds of `harbour+real+incidents` 701 to 708 and `bay+real+incidents` 701 to 704. "Others" includes sunk vessels, which the drill allows.

| | spoofers of 120 | others |
| --- | --- | --- |
| before | 108 | 38 |
| the new rules, with 400 s for any tug | 116 | 10 |
| that with 100 m for 150; with 200 m | 116 | 16; 9 |
| that with only companions hiding; any vessel within 80 m; within 160 m | 116 | 14; 13; 9 |
| **with no exception for a displaced tug** | 120 | 12 |

On seeds 711 to 718 and 711 to 714, which nothing was tuned on, the drill finds 120 spoofers of 120. Needless alerts of all kinds but collision are 1.6 in ten minutes for 500 vessels; the worst run has 5.9. Seeds 701 to 703 of the harbour find 30 of 30, where c3c00e42 found 25.
The tracker disputes as many honest broadcasts as before: its flags were not changed.
