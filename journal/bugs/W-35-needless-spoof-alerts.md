# W-35 Slightly more honest vessels are called spoofers than before (open)

**How it shows.** Seeds 1 to 3 of `bay+real+incidents` and `harbour+real+incidents` raise 31 needless alerts, where bd2a8d3 raises 29. Single runs differ both ways: `bay` has 2, 3 and 11 for 2, 7 and 7, and `harbour` 5, 6 and 4 for 4, 4 and 5.

**Cause.** Since [T-6](T-6-broadcast-that-was-always-false.md), a broadcast that radars have missed stays `disputed` for minutes after they find it again, and the watch reads that flag as "unseen".
[W-33](W-33-wide-ellipses-silenced-alerts.md) took the count from 35 to 28. It rose to 31 with other changes to the tracker, which were not traced; [T-30](T-30-name-passes-to-a-companion.md) is not the cause.

**Tried, and dropped.** In a replay of the watch's suspicions, asking 400 s of a broadcast that was `unconfirmed` and no longer is saved two needless alerts, and lost a spoofer.

**Test.** `TestACrowdedHarbourRaisesNoMoreNeedlessAlertsThanItDid`, which is marked as expected to fail. It takes one of the six runs, to be quick.
