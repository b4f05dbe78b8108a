# Checking the promises under faults

**Under 108 faults on separate machines at full load, and 1,738 on small clusters, no acknowledged report was lost or counted twice, and every final recomputed.
One row is broken: after ten minutes of the hard load no node can list all the alerts.** Three machines of 4 cores do far better under that load than `901194a`, which collapses when one fails.
But they miss its deadlines even with no fault, and one run of three collapsed at its eighth outage.

The checker and the faults were written from the contract and the public interface, by people who wrote none of the service. [docs/promises.md](../docs/promises.md) says what is checked, and [the page on load](../internal/trial/README.md) how to run it.
The first version's runs, the checker's early mistakes and the reviews of its tests are in [an entry of their own](superseded/fault-checking.md). **A clean run is weak evidence:** there, nearly every bug came after one.

## The last check

`86ead06` ran under [the hard load](../internal/trial/README.md) on three virtual machines of 4 cores, 15 ms apart, with the load on a fourth. Each figure is the worst of three runs, and delays are the 99th percentile.
The machines' network takes about 0.75 of a core of each. `901194a` ran earlier that day on others of the same kind, whose speeds can differ by two times.

| | limit | `86ead06` | `901194a` |
| --- | --- | --- | --- |
| **No fault,** 120 s: picture | 500 ms | **734** | 1,374 |
| late scan, until shown | all in 2 s | **4.8 s** | 11.3 s |
| final | all in 12 s | 11.4 s, and **12.8 at worst** | 11.8 s |
| acknowledgement | 100 ms | **309** | 1,014 |
| a node's memory, and cores | 2 GiB | **2.1 GiB,** 2.3 | 2.9 GiB, 2.3 |
| **One machine fails 20 times,** 615 s: seconds in which some console's picture was late or skipped | 0 | **164;** picture 1.4 s | 447 |
| late scan; final; acknowledgement | as above | **11.6 s; 12.5 s; 732 ms** | collapsed |
| timely reports refused | 0 | **0.019%** | 69% |
| ready after a restart; an empty disk | 10 s; 30 s | 4 to **14 s; 43 s,** serving after 25 | up to 224 s; 209 s |
| memory | 2 GiB | **5.1** | 14.6 |
| **Ten outages,** 615 s: pictures back | 8 s | **7 to 37 s** in two runs. **The third collapsed at its eighth outage** | 53 s or more, and seldom after the third |
| timely reports refused | 4% | 3.5% and **5.7%;** the third not known | 97% |
| memory | 2.5 GiB | **5.4** | 3.4 |
| **Twice the reports for a minute:** picture | goes on | 836 ms, and late in 2 seconds | late in 71 seconds |
| timely reports refused | | none; but **16% of late scans were never shown** in a revision | 70% |

The seeds were 7621, 7821 and 7921 with no fault, one more for the surge, 7801 to 7803 for one machine, and 7811 to 7813 for outages. Revision 0's ANEES was 0.32 to 0.36 throughout.

- **The two columns are not quite alike.** The new fault runs were checked, and the others were not. Checking reads every second from every node, and an old picture from each every 3 s. With no fault (seed 7721) that cost half a core and 1.5 GiB a node:
  picture 878 ms, late scan 5.2 s, acknowledgement 398 ms. A checked surge (7722) had 1,248 ms and 4.5 GiB. Both kept all 18 rows.
- **`901194a`'s figures under faults and the surge say only that it collapsed.** Once it had, the unanswered scans overwhelmed the load's machine too, which fell up to a minute behind.
- **Ten minutes under every kind of fault** ran on the plain coast, on 8 cores (seed 7808). It had 28 faults, five of which took the majority. Of 75 million reports none was lost, 10,147 finals recomputed bit for bit, and no id or report was in two tracks of a revision.
  Pictures were back 7 s after all three nodes had been down, and 0.6% of timely reports were refused. With one machine failing, the worst picture took 2.1 s, and a revision 4.8 s.
- **Six of the seven fault runs gave findings,** over 481 million reports, and kept 17 rows of 18. The audit of the one that collapsed was still fetching its unseen finals when we gave the machines back. Its nodes were all ready 40 s after the load ended.
- **The row of alerts' lists broke in all six, on every node.** The load raises about 42 alerts a second, and a sector keeps 8,192 ended ones of a kind. A node's 15 s of looking found up to 3,900 more, of some 26,000, and it said so with `complete_from_ms`.
  Asked for 30 s from early in the run, it gave 14 alerts. Why reading checkpoints takes that long is not traced.
- **Only counted,** at worst in a run: 15 changes of id without `was`, and 205 track-seconds missing from finals, of 8.4 million.
- **The bottleneck is processor time.** The machines were 73 to 83% busy in the fault runs, and a node that is catching up competes with the sites' resent scans. In the collapse, the node that we looked at was 92 s behind, and answered every scan with 503.

The service changed after `86ead06`, in the tracker. On `25f3c72` only the small clusters ran again: 406 faults on three and five nodes (seeds 7911 to 7932) kept every row. Nothing has run at full load for more than 630 s: our one longer run was spoiled by a second load.

## What the checks found

- **A coasting track listed old reports of a label** beside or in place of the newest, some 6 s into any silence. It broke *each revision holds what was acknowledged* 55 times in three runs. `db2b4f1` mends it, and the seed that we ran again passes.
- **Lists of alerts and of acts took 42 to 51 s** on an idle cluster, and over 90 s during the audit. The hard load raises about 25 collision alerts a second, so the book drops some within six minutes. Any range that begins before that
  recomputes old seconds, even a range of acts, none of which was dropped. `70ce95e` mends it.
- A scan whose body timed out was answered 400, which tells a site not to send it again. `90b0fd0` makes that a 503.
- **Just after an outage, a revision could still list an old report of a label** though the next was saved: once in 126 million sources (`d642e58`, seed 7107), and three times in 80 million (`14851ed`, seed 7303).
  Each time it was revision 8, the weight was under 0.001, and the final was right. Both labels were fading, to an existence of 0.2, and had reports up to 9 s late. In the second case the newer report was logged first.
  `TestEveryRevisionListsOnlyTheNewestReportOfALabel` sends restless labels through a sector, late and across outages, and found two causes. A strand remembers only its last change of label, so after two changes
  a late report of the first label was taken for news (1,664 breaches in 200 seeds). And a revision that looked a label up in the final memory took a strand that had been replaced (69 in 1,000 seeds, most in
  revisions 7 to 9). With both mended, 1,000 seeds have none. We cannot say which of the two the checker met.
- **Leaving out live steps in a hurry left reports unread.** `351ec8c` let overloaded replicas skip four live steps in five. A report that came 9 s late could then close before any had read it, so revision 9 listed the label's older one:
  3 times in 45 million sources, with weights up to 0.019. The faults on small clusters did not show it, since those are never overloaded. It took the strait on one core a node. `53775f0` mends it.
- **After ten minutes of the hard load no node could list all the alerts,** even when idle. Four of six gave up within 3 s, as history's error was dropped. The row of alerts had excused that. `9f84339` reads them from checkpoints, **which was not enough.**
- **Replaying ran no faster than real time on 4 cores,** so outages added up, and an empty disk twice found the log trimmed past what it had just copied. [restart](restart.md) has what was done.

## Every run before those

Newest first, and once each. *Cores* are those of each of three virtual machines 15 ms apart, under the hard load. Their network takes half a core of each or more, and their speeds differ: one set (\*) lost up to 15% of its time to its host.
*Checked* runs also read every second from every node, and one old picture every 3 s; the others measure only deadlines. *Small* clusters are those of `coastpic faults`. Delays are the 99th percentile unless called worst.

| commit | where | seed | faults | result |
| --- | --- | --- | --- | --- |
| `87193c2` to `86ead06` | small: 3 nodes; 5 nodes | 7661 to 7676, 7901 to 7904; 7691, 7692 | 888 | every row kept |
| `980a0a3` | the strait, one core a node, checked, 200 s | 7681, 7684 | 3 outages, a freeze and an empty disk in each | every row kept, with hurries that left out 4 and 10 seconds |
| `1a13a1e` | the strait, one core a node, checked, 200 s | 7681, 7683 | 3 outages, a freeze and an empty disk in each | every row kept |
| `60c35db` | the same, `+late`, 170 s | 7682 | the same | every row kept, by luck |
| `5ff0ae8` | the same, 200 s | 7681 | the same | **one row broken three times,** by the hurry |
| `365f0ab` to `f4794d2` | small: 3 nodes; 5 nodes; 5 replicas | 7601 to 7651 | 444 | every row kept |
| `b0126a4` | 4 cores, 620 s; two more checked | 7511 to 7513 | 10 outages | **all three collapsed.** After the first, pictures were back in 31 s and the last node in 36 s or more. 80% refused; 5.2 GiB. No findings: the unanswered scans filled the checker's memory |
| `b0126a4` | 4 cores, checked, 620 s | 7502, 7503 | 20, one machine at a time | both fell behind for good from about the tenth fault: a restart took 27 to 243 s. No findings: **the audit ran out of 32 GiB** |
| `b0126a4` | 4 cores, 620 s | 7501 | 20, one machine at a time | picture 1.5 s, and late in 150 seconds; late scan 11.5 s; final 12.6 s; acknowledgement 812 ms; 0.006% refused; 4.1 GiB. Ready in 10 to 17 s, an empty disk in 100 s |
| `725d5d3` | 4 cores, 135 s; two checked | 7411 to 7413 | twice the reports for a minute | every row kept. Picture 0.8 to 2.3 s; at most 0.003% refused; 4.9 GiB |
| `725d5d3` | 4 cores, 135 s; two checked | 7401 to 7403 | none | every row kept. Picture 1.2 to 1.6 s; late scan 8.6 to 13 s; final 12.4 s; acknowledgement 678 ms; 2.9 cores; 2.6 GiB, or 4.3 when checked |
| `14851ed` | small: 3 nodes; `borders` on 5; `--divide` | 7310 to 7313; 7320; 7330 | 198 | every row kept |
| `14851ed` | 8 cores, checked, 160 s | 7303 | 3 outages | **one row broken three times,** by one label's old report in revision 8. The others kept, over 20 million. Worst picture 18 s; 3.0% refused |
| `14851ed` | 8 cores, checked, 160 s | 7302 | 7, one machine at a time | **every row kept,** over 21 million. Worst picture 7.5 s; 0.04% refused. An empty disk took 67 s |
| `80b0cf4` | small: 3 nodes; `borders` on 5; `--divide` | 7210 to 7213; 7220; 7230 | 202 | every row kept |
| `80b0cf4` | 8 cores, checked, 260 s | 7203 | 5 outages | **every row kept,** over 32 million. Ready in 12 to 25 s; worst picture 32 s; 6.2% refused; 4.5 GiB |
| `80b0cf4` | 8 cores, checked, 260 s | 7202 | 14, one machine at a time | **every row kept,** over 33 million reports. **Deadlines missed,** also between faults: worst picture 6.4 s, revision 13.9 s; 0.18% refused. Ready in 6 to 23 s, an old disk in 29 s and an empty one in 83 s; 5.1 GiB |
| `80b0cf4` | 4 cores, 120 s | 7201 | none | at the 99th percentile: picture 1.3 s, late scan 11.2 s, final 12.1 s, acknowledgement 437 ms. 2.4 GiB. Honest, but ids changed 0.82 times a vessel-hour (limit 0.5) |
| `54fccbb` | 4 cores, 135 s | 7113 | twice the reports for a minute | picture 2.4 s; nothing timely refused; 5.3 GiB |
| `d642e58` | 8 cores, checked, 330 s | 7107 | 5 outages | **one row broken,** by that revision. Alerts and acts kept. 4.4% refused; 30 s without a picture |
| `4da39d6` | 4 cores, 170 s | 7112 | power on all for 5 s, with a wider queue of scans | no picture until the load ended; 7.5% refused; 5.5 GiB. `80b0cf4` took that back |
| `6403132` | 4 cores, 170 s | 7112 | power on all for 5 s | acknowledgements back in 35 s, and **pictures in 85 s;** 8.5% refused; 4.2 GiB |
| `d642e58` | 4 cores, 170 s | 7112 | power on all for 5 s, then on two | no picture until the load ended; 61% refused |
| `54fccbb` | 4 cores\*, 170 s | 7112 | power on all for 5 s, then on two | **no picture until the load ended;** 72% refused; 4.7 GiB. The sites made 6,700 attempts a second |
| `7db32ed` | 4 cores\*, 400 s | 7106 | 6 outages | 49 s to be ready after the first, and **never after the second** |
| `7db32ed` | 8 cores, checked, 330 s | 7107 | 5 outages of 4 to 10 s | 14 rows kept, over 39 million reports. **Alerts and acts were not listed in time,** so their two rows examined nothing. 9.6% refused; 72 s without a picture; 5 GiB |
| `54fccbb` | 8 cores, checked, 160 s | 7114 | restart, freeze, two partitions, power, empty disk, old disk, then power on all | **every row kept,** over 20.7 million reports, 92 acts and all alerts. Ready in 5 to 11 s, an empty or old disk in 27 and 25 s, and after the power on all in 6 to 22 s. Before that cut, pictures took over 2 s in 28 seconds; 0.6% refused; 4.5 GiB |
| `3e5c043` | 8 cores, checked, 200 s | 7109 | 12, one machine at a time | spoiled by our script, which started a node before the last had let go of its port, and so took the majority. No findings |
| `5c9dde1` | 8 cores, checked, 420 s | 7104 | 12, one machine at a time | picture 1.55 s; ready in 9 to 21 s, an empty disk in 33 s and an old one in 36 s. No findings: **the checker ran out of 32 GiB** in its audit |
| `3e5c043` | 4 cores\*, checked, 200 s | 7108 | one machine at a time | **collapsed** at the third restart. No findings |
| `e4f51a3` | 4 cores, checked, stopped at 210 s | 7102 | one machine at a time | **collapsed:** a restarted node never caught up, nor did the next. Old pictures took more of its cores than its own steps. No findings |
| `3e5c043` | 4 cores, 135 s | 7103 | one kill | not ready until the load ended; picture 1.45 s; 0.03% refused |
| `5c9dde1` | 4 cores, 150 s | 7105 | one kill | ready in 17 s; picture 0.94 s; nothing timely refused |
| `e4f51a3` | 4 cores\*, checked, 135 s | 7101 | none | **one row broken,** by the old reports. Picture 2.6 s, 4.4 GiB. One node fell behind until the load ended |
| `4b740df` | 4 cores, 120 s | 7103 | none | picture 1.25 s; late scan 11.7 s; final 12.2 s; acknowledgement 259 ms; 2.7 cores, 2.4 GiB |
| `5c9dde1` | 4 cores, 120 s | 7103 | none | picture 1.1 s; late scan 10.6 s; final 12.2 s; acknowledgement 756 ms; 2.6 cores, 2.7 GiB |
| `901194a` | 4 cores\*, 120 s | 7103 | none | picture 1.4 s, and three consoles got none; late scan 11.4 s; final 11.7 s; acknowledgement 730 ms; 2.3 cores, 2.6 GiB |
| `54fccbb` | small: 3 nodes; `borders`, 5 nodes, `--divide` | 7180, 7181; 7190 | 89 | kept |
| `3e5c043` | small: 3 nodes | 2 | 41 | kept |
| `7db32ed` | small: `borders`, 5 nodes; `--outages` | 7120; 7170, 7171 | 48 | kept |
| `56ee89b` | small: `borders`, 9 nodes, `--sectors`; `--divide`, 5 nodes | 7160; 7161 | 13 | kept |
| `5c9dde1` | small: 3 nodes; 5 nodes | 7140, 7141; 7150 | 122 | kept |
| `e4f51a3` | small: `borders`, 5 nodes | 7120, 7121 | 63 | **both broke one row,** by the old reports |
| `e4f51a3` | small: `--divide` | 7130 | 25 | kept |
| `e4f51a3` | small: 3 nodes | 7110 to 7113 | 161 | kept. While one machine alone failed, every deadline was met |

Under the ordinary load (seed 7111, the same machines) the three nodes of `3e5c043` took 5.9 cores, and those of `901194a` 5.7. Pictures took 627 and 419 ms, and acknowledgements 113 and 266 ms.
From `5c9dde1` on the checker also acted as an operator. Up to `14851ed`, 29 faults were struck on separate machines in the last two commits' runs, and only their outages examined *nothing is acknowledged without a majority*.

## How the checker is built, and why

**Hashes, not a recording.** Ten minutes of the hard load are 80 million reports. A report is kept as 32 bytes: hashes of its label and values, and when it was sent and answered.
A picture is kept as its digest, its tracks' ids and places, and 16 bytes for each source. The price is that a record cannot be checked again later.

**Sources go to a file.** Nine minutes of the first version's plain coast peaked at 13.5 GiB and 2 cores, and took three minutes to audit. The hard load's revisions have more sources, and 420 s of it died on 32 GiB.
**We took the record for the cause, and were wrong.** With the sources in a file, 0.7 GB a minute, two audits of 620 s still died, though the record was by then under 5 GB. The recomputation of finals never called `Cut.Prepare`,
so its sector kept every memory that it had ever had: 10 MB for each second of the strait alone. One line mended that: 630 s now take 14 GiB, and 6 to 9 minutes to audit on 8 cores, mostly in reading the exports. We had measured a run of 60 s, which was too short to show it.

**The audit comes after the load,** and not beside it. That would be quicker, but an export read early says nothing of a report that a later fault loses, and it would load the nodes whose deadlines are being measured.

**Finals are recomputed from the set of accepted reports,** fed in order of their own times to the code that `coastpic fuse` runs. So neither the log's order nor its stamps, repeats and refusals can play a part.

**Proxies, not namespaces,** so that partitions work in `make test` without root. There is one for each port, which finds its caller in `/proc`, because
NATS passes addresses on and would get round a proxy for each pair. They delay and hold bytes; real packet loss was tried only on separate machines.

**A real ext4 for each node.** Its shutdown request drops what was not synced, as a power cut does. Two of the bugs showed only there.

## What got looser since `901194a`, and what was tightened again

The ported tests of the log, the archive and live clusters keep their steps and limits, or are stricter. Those deleted went with their mechanisms, except that nothing tested the resending of a record until `c4c2de0`.
We read the log's core and store, and the resuming of a sector, and found no way to lose an acknowledged record.

| looser | now |
| --- | --- |
| A late report may wait 1,400 ms for its cut, and not 1,040 | **still so.** The service changed, not just the test: revision 9 and the final are that far apart, which leaves 0.6 s of the 2 s for all else. The checker holds the whole wait to 2 s |
| A vessel shown twice by two sectors, or missing between them, is only counted. While whole sectors were down, 9 of 38 crossings were not shown exactly once in the finals | **still so.** Sectors do not wait for each other, so no sound row can forbid it. One id shown twice does fail a run |
| Replicas no longer compare their records, only their finals | still so in the service. The checker compares every node's export, byte for byte. `--one-export` used to skip that, and now compares a tenth |
| The row of alerts excused what a list said it had left out | such a list is asked for once more, and then breaks a row of its own |

Listing the promises afresh showed two more holes, each of which now has a planted break. Revisions 1 to 9 were never searched for an id, a vessel or a report shown twice.
And nobody looked inside the compact stream, which is what operators see: a sample of its frames is now held against the whole pictures.

Three fault tests were changed since `725d5d3`, and read by somebody who had not written them. None is looser.

| change | finding |
| --- | --- |
| the log's simulation holds every vote to what was committed when the disk was spoiled or lost power | stricter: a second bad disk is no longer an exception. The scripts of the rules that went are kept for those that replace them |
| after `admit`, it holds a survivor only to the part of its log that agrees (seed 110664) | sound: a log can keep only a prefix, and on any true prefix the demand is the same |
| the quarantine's test waits a second before it releases the site | as strict. Three nodes had restarted within 0.8 s, which left no second in quarantine |
