# K-37 Sites on thin or lossy links went dark (partly open)

**Found by** a run at scale of c3c00e42.

**How it showed.** 6% of reports were confirmed at 256 kbit/s and 1% loss.

**Cause.** Probably those of E-150 and E-151. That run was not repeated.

**Fix.** See [the design](../long-links.md#the-second-design-real-tcp-and-large-sites). One agent of 500 targets on such a link now has 159 scans of 160 accepted, and had 157 with the fix of E-151 alone.

**Still open.** On a long link that is nearly full, the scans that waited through a start or an outage leave a queue that takes up to a minute to drain. A plain client does better there, and for a small site at 4 s with 3% loss. Three rules that we tried are in the design's page. The 4,000 consoles that missed pictures were not measured again.

**Test.** `TestALinkThatCouldCarryTheScansDoes`; `TestALongLinkThatIsNearlyFullSoonCarriesEveryScanAfterAnOutage` is marked.

**Cost.** At 4 s and 64 kbit/s, four fifths full, fewer scans count than before: 44 to 64 of 160, against 68 to 93.
