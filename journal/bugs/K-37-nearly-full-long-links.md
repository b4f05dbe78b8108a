# K-37 Sites on thin or lossy links went dark (partly open)

**Found by** a run at scale of c3c00e42.

**How it showed.** 6% of reports were confirmed at 256 kbit/s and 1% loss.

**Cause.** Probably those of E-150 and E-151. That run was not repeated.

**Fix.** See [the design](../long-links.md#the-second-design-real-tcp-and-large-sites). One agent of 500 targets on such a link now has 159 scans of 160 accepted, and had 157 with the fix of E-151 alone.

**Still open.** On a long link that is nearly full, the scans that waited through a start or an outage leave a queue that takes up to a minute to drain. A plain client does better there, and for a small site at 4 s with 3% loss. Three rules that we tried are in the design's page. The 4,000 consoles that missed pictures were not measured again.

**Test.** `TestALinkThatCouldCarryTheScansDoes`; `TestALongLinkThatIsNearlyFullSoonCarriesEveryScanAfterAnOutage` is marked.

**Cost.** At 4 s and 64 kbit/s, four fifths full, fewer scans count than before: 44 to 64 of 160, against 68 to 93.

## A second attempt
Scans that count, of 18,000, on simulated links of 64 kbit/s and 0.6 to 5 s, with 150 to 400 targets and outages of 8 to 32 s:

| rule | |
| --- | --- |
| as it was | 10,603 |
| send no scan that must come late | 10,669 to 10,727 |
| a least window that grows with the round trip | 10,549 |
| a scan that has waited goes only while there is no queue | 10,728 |
| that, and close the window once a scan is 2 s overdue | 10,392, and a failover loses scans |
| that first one, and only two scans wait for a shared connection | 11,695 |
| the same on long or unmeasured links only, with a site's size noted sooner | 11,095 |

The last was kept, for long links alone: a near site must not wait. On real TCP, eleven links with an outage had 1,189 of 1,760 scans accepted, against 1,131 before and 620 at 18c5b366, in one run each.
At 4 s and 64 kbit/s, 150 targets rose from 81 and 83 to 105 and 112. With 200 nothing changed, so it is still open.
At first a scan that got its connection admitted no other, and 5 of 360 simulated failovers lost a scan.
