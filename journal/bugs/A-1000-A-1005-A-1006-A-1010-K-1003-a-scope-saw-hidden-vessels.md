# A scope saw hidden vessels

**Found by** scripted trials of access on the real programs. K-1003 came from simulated scenes, judged by the truth.

**How it showed.** Alerts and `/v1/lost` gave the place of a track that pictures hid (A-1000). A listed vessel's dark past showed once the watch had forgotten it (A-1006), or while the sector that knew its MMSI was down (A-1005).
A merge unhid it (A-1010). Its second tracks were never hidden (K-1003).

**Cause.** The hidden ids were worked out afresh from what the answering sectors' watches remembered.

**Fix.** Each watch keeps [a lasting record of links](../lasting-links.md). While a sector is silent, its last word stands and the past is refused.

**Tests.** `TestWhatAScopesPictureHidesNoAlertOrIDGivesAway`, `TestAListedVesselsIDStaysHiddenOnceTheWatchHasForgottenIt`, `TestWhileASectorIsSilentAScopeGetsNoPastAndKeepsWhatThatSaid`, `TestAMergeUnhidesNoListedVessel`, and those of `kin`.

**Cost.** More neighbours are hidden, and one silent sector takes the past from every scope that hides a class. K-1003 is smaller, and not gone.
