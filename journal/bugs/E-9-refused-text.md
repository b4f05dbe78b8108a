# E-9 One site could take a replica's memory, even from quarantine

**This bug is fixed for refused reports, and open for accepted ones.**

**How it showed.** A quarantined site sent reports with long texts. In 8 s a replica grew from 74 to 1,541 MiB, where the test stops.

**Cause.** The log and history keep refused reports, and those met no limit on text. Each may hold 1 KiB.

**Fix.** History's queue and its groups of rows are bounded in text too, and each gateway holds a site to its `text_bytes` a second. That left a growth of 700 MiB or more: three gateways let in 120 MB at once, and each stage copies it.
So a gateway now charges a report's text beyond 96 bytes before it logs it, and gives that back if it is accepted (`gateway/long_text.go`). A site earns 32 KiB of that a second, and can save up 40 s. The replica then grew from 72 to 191 MiB.
Smaller groups in history would have done as well, but replicas compare those files byte for byte, old programs too.

**Cost.** A site in debt gets `retry` for its scans with long text, and for no others. An honest site meets that only with over a megabyte of such text late or under way.
A scan is let in or kept out whole, or one that is sent again whole might never get its last verdicts. So each gateway still takes one of 16 MiB, and the next some minutes later.

**Tests.** `TestRefusedReportsCannotTakeAReplicasMemory`, `TestRefusedReportsGrowAReplicaByNoMoreThanTheAim`, `TestLongTextIsRationedOnlyIfItIsNotAccepted`.

**Still open.** A site whose reports are *accepted* grows a node by far more than 256 MiB at the default limits: by about 600 MiB in the 30 s of `TestAcceptedReportsGrowAReplicaByNoMoreThanTheAim`, which is marked.
That test sends only what the default limits are meant to admit, 12,000 steady tracks twice a second, so no ration can tell it from an attack. After 40 s the node has 350 MB alive:
98 in pictures kept for readers, 55 in reports that can still be revised, about 125 in the steps that are being shown and their alerts, and about 45 in history's buffers. The ledger of repeats has under 10.

All that can be changed outside the tracker was tried, in runs of 45 to 50 s on two cores:

| scans of 12,000 tracks a second | pictures are kept for | room for garbage | growth, MiB | the node's processor time |
| --- | --- | --- | --- | --- |
| two | as long as now | as now | 770 | |
| two | 11 s, until their finals | 10% | 416 | 57 s |
| one, the least that the limits must admit | 11 s | as now | 592 | 32 s |
| one | 11 s | 10% | 337 | 50 s |

So no default that admits 12,000 tracks meets the aim, even with over half as much processor time again, and none of this was kept. In the last row 258 MB are alive, and the tracker's own reports, steps and tracks would have to be halved.
Lower limits bound it, and `status` now names the sites whose limits are ten times their traffic, once the nodes have run for an hour (`TestStatusWarnsOfLimitsFarAboveASitesTraffic`).

**Attacked.** One late scan of 2,500 reports with long text, as from an honest backlog, kept the site's timely scans out, and those then joined the backlog. Late scans now have a ration of their own, with 20 s of credit.
So a gateway can take two of the largest scans, one of each kind, and a flood of both grew a replica from 69 to 295 MiB.
A scan with over 1.3 MB of long text that got `retry` or `duplicate` kept its own repeats and the next scans from that gateway, until they were late.
The charge is now given back for `retry`, and for a `duplicate` that is timely (`TestLongTextKeepsOutNeitherItsOwnRepeatsNorTheNextScan`).

**Attacked.** With every timely duplicate given back, a site that repeated one scan of long text at three nodes grew a replica from 69 to 391 MiB in 35 s. Each gateway logged as much as the whole sector may accept.
Such duplicates now have a ration of their own, eight times as large, and beyond it they are not given back. The replica then grew to 220 MiB (`TestAFloodOfDuplicatesWithLongTextIsRationed`).

## A ration for the cores
We measured what a ration could gain, by varying `siege --attack memory`. One run of 14 s each:

| 24,000 reports a second, with | core-seconds a second | heap, MiB |
| --- | --- | --- |
| new labels in every scan, for ten MMSIs that call for help | 3.9 | 608 |
| steady labels | 0.9 | 255 |
| new labels, but only 4,000 reports a second | 0.7 | 167 |
| new labels, and one report of each of 12,000 MMSIs in a scan | 3.0 | 546 |
| the same, all calling for help | 3.6 | 610 |

So the cost is in the new labels, and a ration of 4,000 would cut it to a fifth. But the fourth row is also what an honest receiver sends if it numbers its messages, and no limit may refuse the fifth.
A ration that spares both leaves a hostile site 3.6 cores of its 3.9, and so none was added. `coastpic limits` gives a site the third row's bound.
