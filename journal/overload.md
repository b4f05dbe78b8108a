# Overload: why the cluster did not come back, and what brings it back

## The problem

The first run of the full coast with faults (three nodes of four cores, `coastpic load --scenario coast`, 400 consoles; one node
killed for 10 s, later another frozen for 10 s) happened to meet other work that took the machine's load average from
about 10 to 130. It missed 11,333 of 50,000 pictures, and nodes grew to 6.6 GiB. That an overloaded machine is late is no
surprise. But two other clusters on the machine sank in the same way, to 9 and 12 GiB a node, and their own traffic was part of the load.

Three things multiplied the work as soon as it was slow:

1. The log sent a record again every 150 to 300 ms until it was confirmed, to find a new leader quickly. A slow leader
   therefore got each record five times or more.
2. Sites sent again what had not been answered in 1.5 s ([client-patience.md](client-patience.md)).
3. Nothing bounded the sum of all sites. Each had 8 turns at each gateway, and 240 sites could queue 1,920 scans in front of the
   logs. A queue that takes longer than the deadline does all its work for senders who have left.

## The experiment

The same coast, for 65 s. After 25 s, `taskset` puts all three nodes on one core for 10 s, and then gives them their twelve back. That is a
quarter of what they need, so those 10 s are lost whatever we do. The question is what happens afterwards. 50 s are measured.
The machine was shared, at a load average of 40 to 65 on 32 cores, and each row is one run: trust the large differences only.

| | pictures missed, of 20,000 | scans never answered, of 12,207 | median acknowledgement | peak memory | back to normal |
| --- | --- | --- | --- | --- | --- |
| probes in place of resending (`ba7c30b`) | 8,450 | 9,258 | none | 9.8 GiB | not by the end of the run |
| and a window that narrows at 0.5 s (`617769d`) | 3,691 | 1,351 | 59 ms | 4.4 GiB | pictures in about 4 s, no `retry` after about 12 s |
| the window narrows at 1 s (`9b94fa2`, kept) | 3,410 | 633 | 20 ms | 4.4 GiB | the same |

The 10 s themselves are 4,000 pictures. Resending on a timer (tag `baseline`) was not put through this experiment, only through the accident above.

## What we built

**Probes** (`internal/cluster/log/flow.go`). A dead leader and a slow one are both silent. After 100 ms of silence a node sends ticks,
which are tiny, and keeps listening for the record's own answer. A log keeps order, so a confirmed tick proves that an
earlier, unconfirmed record is lost. Only then is the record sent again.

Our first guess was that this would be enough. The first row shows that it was not: the sites' own backlog keeps the queue longer than the deadline.

**A window for each region** (`internal/cluster/gateway/window.go`) bounds the reports that a gateway has on their way to a verdict.
It falls to a quarter when a verdict is slow, and grows again with quick ones. What finds no room within 0.5 s is answered `retry`, and
has cost the log nothing. The freshest scans go first, so the live picture returns before the backlog is worked off. The price is that under overload the
oldest scans become `late`, and that sites on slow links suffer first. One window for the whole node would be simpler, but a region without a majority would fill it for all the others.

Our second wrong guess was to narrow at 0.5 s. A slow disk delays every record alike, and narrowing for it only throws throughput away: against a model
log that takes 700 ms and has no other limit, that window refused 22,500 of 50,000 reports. Narrowing at 1 s refuses none, and recovers as well. That model is now a test.
A log that takes more than 1 s for every record still loses most of a strait's reports to `retry`.

Two smaller changes went in with the probes. A replica used to throw its state away, and recover from history, whenever its
log was briefly out of use; it now carries on from the last record that it applied. And recoveries share half of the cores, since a returning node also votes.

## The first run again

With `9b94fa2`, the same kill and freeze, at a load average of about 40:

```
delay                        count   missed   p50        p99        worst
picture                      50000   0        178 ms     393 ms     706 ms
picture, strait's consoles   12500   0        195 ms     415 ms     705 ms
final                        2000    0        10564 ms   12028 ms   12032 ms
acknowledgement              30503   0        10 ms      1505 ms    1721 ms
```

The killed node was ready 6.2 s after it was started, and the frozen one 3.4 s after it was woken. No version went back.
The machine was quieter than in the first run, so this is not a fair comparison with it. A run of `617769d` at a load average of
up to 110 still missed 1,791 pictures and left 9,768 scans unanswered.

**The finals missed their 12 s by 32 ms.** A final is cut at 10.5 s and a client leaves a silent node after 1.5 s, which fits a reader that was on the frozen node; we did not confirm it.

## One site that floods

Each site has its own lane: 8 scans at once, and a budget of reports. A refused scan must still be decoded, to name its reports, so it
keeps its turn for as long as the budget would have taken to pay for it.

One site sent scans of 1,000 reports from 128 connections, as fast as it could, for 15 s. It got 998 logged and 541 refused. Another site, in the same region and at the same node, sent 100
reports every 50 ms, and none was refused. Its acknowledgements took 4 / 47 / 130 ms (p50 / p99 / worst), against 3 / 13 / 13 ms before the flood. So a flood is
felt, but not by much. The budget has to let an honest site send a minute again at once, so a flood is admitted for its first 900,000 reports.
