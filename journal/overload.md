# Overload: why the cluster did not come back, and what brings it back

*The figures here are of [the first version](README.md#the-first-version), and some details have changed since. The decision still stands.*

This has two parts. The first bounded the logs' work, and was enough for our own client. [The second](#part-two-clients-that-send-everything-again) replaced its windows, and is what runs now.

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

**A window for each region** (`window.go` in the gateway at `9b94fa2`, since removed) bounds the reports that a gateway has on their way to a verdict.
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

Each site has its own lane: 8 scans at once, and a budget of reports. When this was measured a refused scan was still decoded, and
kept its turn for as long as the budget would have taken to pay for it.

One site sent scans of 1,000 reports from 128 connections, as fast as it could, for 15 s. It got 998 logged and 541 refused. Another site, in the same region and at the same node, sent 100
reports every 50 ms, and none was refused. Its acknowledgements took 4 / 47 / 130 ms (p50 / p99 / worst), against 3 / 13 / 13 ms before the flood. So a flood is
felt, but not by much. The budget has to let an honest site send a minute again at once, so a flood is admitted for its first 900,000 reports.

# Part two: clients that send everything again

## The problem

The second fault check saw one fault take three clusters of 4 cores to 2% of their reports, for good ([fault-checking.md](superseded/fault-checking.md)). We had
relieved that in our own client, but sites will write their own. So we wrote the worst that is still reasonable: JSON over HTTP/1.1 and TLS, a
fixed timeout of 1.5 s, and every scan sent again, whole, to the next node, 100 ms after each failure, for 30 s. That harness was thrown away; `coastpic load --plain-sites 1.5s` is much the same.

Two trios of virtual machines ran the full coast with 400 consoles. In health the **fast** trio used about 2.2 of its 4 cores and the **slow** one 2.6 to 3, counting the tunnels that carried
their traffic. The fast one had all three nodes killed for 4 s, and the slow one had them put on one core each for 6 s. Each cell is one run: the share of the
reports that were saved in time, 10 to 20 s after the fault had ended, and how long after it the last `retry` came.

| | all killed | on one core |
| --- | --- | --- |
| the windows (`76388d2`) | 20% and, in a second run, 5%; never back | under 1%, twice; never back |
| a queue in front of decoding | 2%; never back | 3%; never back |
| and handshakes rationed (`171e5f7`, before a rebase) | 72%; still draining after 40 s | 72%; still draining after 38 s |
| with cheaper fusion, and fewer needless failovers (`88d9d45`) | 94%; 29 s | 78%; 35 s |
| and the three changes under "What fed the overload" (`7322e05`) | 99%; 16 s | 72%; still draining after 42 s |
| `a49c4bc`, with more savings elsewhere | 98%; 21 s | 98%; 28 s |

"Never" is the 30 to 50 s that the run had left, in which things got steadily worse. The last three rows differ by little more than the machines do from minute to minute.

Over plain HTTP on one machine, where no handshake can be rationed and no tunnel costs anything, the queue is enough. With four cores for each node, the last `retry` came 6 s after all three
had been killed for 4 s, and 6 s after all three had shared one core for 10 s. We did not run the windows there.

## The wrong guess

A profile of a collapsed node had 45% of its time in the gateway, decoding scans in order to refuse them, and under 1% in the logs. So we decided
who gets in **before decoding**. `api.Skim` finds a scan's time and labels without reading the numbers, and a refusal still names every report, as the contract asks.

Decoding fell to 1% of the node, and **the collapse was exactly as bad.** Merely to be sent a scan costs about 2 ms, by our estimate from the profiles: the network, TLS,
an answer that names 500 reports, and a new handshake whenever the client has given up. A backlog of 5 s is 1,200 scans, each of which comes again every
second or so, and that is all the cores that the slow trio has to spare. To hold a refusal longer is no cure, since the client hangs up and comes again.

The one place where such a client can be made to wait for free is **before its handshake is answered**. So a node that has refused 250 scans, and goes on refusing more than 25 a second, closes
sites' spare connections and answers 50 handshakes a second. What does arrive is then nearly all served. The price is that scans get in by chance and not by
freshness, and that a console which must connect in a storm may have to try several times. Each address gets one handshake in 10 s whatever the others do: our own profiler
was the first to be shut out.

## What we built

**One queue for the node, with fixed bounds** (`gateway/queue.go`), in place of a narrowing window for each region. The windows had refused parts of scans, which were then sent again whole,
and were our best guess for the 18,754 reports refused after a partition had healed. We have not seen that since.

- 65,536 reports may be on their way to a verdict. The rest wait unread for a second.
- The freshest and the nearly late go by turns. Freshest first loses a slow link's reports to every short stall, and oldest first shows a stale picture until the backlog is gone. We reasoned this, and did not measure the other two orders.
- Sites whose last scan met trouble share half of the room, which does what a window for each region did: a region without a majority cannot shut the others out.
- Late scans go last, and get a sixteenth.

**A node that is cut off says so** (`replica/reach.go`). If most peers have not answered its last question about the time, and no record has been confirmed for 0.5 s, it answers
everything that is waiting with `retry`, stops asking peers for pictures, and ends streams that have stalled. That takes 0.5 to 1 s, and works for a link that fails in one direction.
A site's first few refusals come at once and the rest are held for a second, or a client without a pause would spin.

**A node that has returned is handed no regions** until all of its replicas are current. Raft may still elect it.

### What fed the overload

- Revision 0 was computed again by every other replica if its leader took over 200 ms, which is just when there are no cores for that. A leader that has announced the cut now has 500 ms.
- A scan was given up on after 1.5 s while its records were still in the logs' queues, and so was logged twice. One that had to wait for its place now has 3 s.
- A larger heap got less room for garbage, and collecting took 0.3 of a core where it usually takes 0.05. In a storm the room is now 80%. Memory then peaked at 5.2 GiB, against 4.4.

We made these together, and cannot say what each is worth.

## One machine at a time

Our own client, unless it says otherwise. Each fault lasted 5 to 8 s, and they were 18 to 40 s apart. The limits are 2 s, 12 s and none.

| | commit | faults | worst picture | worst final | sent within 8 s, not accepted |
| --- | --- | --- | --- | --- | --- |
| fast trio, plain client with 2 s | `171e5f7` | 7 | **7.4 s**, slow disk; otherwise **2.14 s** | **14.2 s** | **3,403** |
| the same | `8ad8051`, with the log's heirs | 7 | 1.53 s | **13.6 s** | **443** |
| slow trio | `8ad8051` | 7 | **2.37 s** | **13.5 s** | **1.3 million**, after a disk was emptied while a slow one caught up |
| fast trio | `7322e05` | 7 | 1.65 s | **12.06 s** | 0 |
| slow trio, plain client with 1.5 s | `7322e05` | 7 | 1.61 s | **12.25 s** | 0 |
| fast trio, `coast+late` | `a49c4bc` | 8 | 1.49 s | 11.4 s | 0 |
| slow trio | `a49c4bc` | 8 | **2.48 s** | **12.95 s** | **4,145**, all after the empty disk |

The last two rows had a freeze, a partition from all, one from peers, one in which the node went unheard, a disk held to 100 operations a second, a clock 30 s ahead, a power cut and an
empty disk. The slow trio missed only in the last two. These runs measured deadlines alone, and did not check safety.

Two bugs were behind the late finals, and each showed as the same delay to the millisecond on both trios. They are in [bugs-found.md](bugs-found.md).

## What is left

- **A node needed about a core to spare.** With less, the survivors of a failure were overloaded until the third node was back. [short-of-cores.md](superseded/short-of-cores.md) takes that up.
- **A client that waits 2 s for a silent machine loses its reports that were 8 s old.** No node can help that.
- **After all three nodes are killed, the last picture is back 20 s after they start.** Each replays two minutes of records to recognise repeats. (The clusters that we killed above were 20 s old, and took 4 to 8 s.)
  We had each node recover its own third of the regions first, expecting a third of the time. It took 20 s again, so we did not keep that. We suspect the strait's replay, which is one goroutine's work.
  The ledger is now recalled instead ([restart.md](restart.md)).
- Repeats are still logged. In a storm they were 10 to 40% of the reports saved. Answering them from a replica's ledger would save that, but must also prove that their copies reached the neighbours.
- A client that speaks HTTP/2 needs no new connections, so rationing does not slow it. That later kept a cluster down: see [P-2](bugs/P-2-repeats.md).
