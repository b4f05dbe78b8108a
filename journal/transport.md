# One transport, and narrow beats

**Outcome.** NATS is gone. Six lanes of TLS connections carry frames and HTTP/2, ask for BBR, and are striped without it. Beats go to those who share a log, and to the rest in turn.
With BBR, the full coast's pictures are on time under 1% of loss, and sixty nodes start. **Without BBR some pictures were late, and an idle node takes 0.04 to 0.10 cores, where we aimed at 0.03.**
[the page on the log](../internal/cluster/log/README.md#the-transport) describes it.

The figures are from network namespaces of one busy virtual machine, with delay and loss on real packets, each way. Each is one run, unless it says otherwise.

## The problem

- At a round trip of 60 ms, one lost packet in a thousand stopped a fifth of the coast. All logs and their votes shared one connection, which CUBIC holds to about 1.2 packets / √loss in a round trip: 2.4 Mbit/s at 1%, where a follower needs 65.
- Ten times a second, every node sent every other the roster of every log, in JSON. Thirty idle nodes filled eleven cores, and sixty did not start.
- A NATS server opens its own sockets, so the simulation ran an imitation. Errors were matched by their text, and two packages cut their answers into pieces.

## What carries it

Only the last of these was built (099b01fc).

| option | |
| --- | --- |
| gRPC or Connect | generated code, for six calls whose bodies are bytes already |
| QUIC | its streams share one congestion window, and the simulation has no UDP |
| HTTP/2 for all | a one-way frame needs no stream, window or answer, and nearly all traffic is such frames |
| **frames for messages, and Go's HTTP/2 for calls, both on one kind of link** | greetings, revocation, timeouts and stripes are written once, under both |

We wrote no bridge to the old protocol. A mixed cluster is a partition, which the log already bears, so a node only has to say why its peers are silent.

## Loss

One transport sent another 65 Mbit/s in frames of 81 KB. Loss of 1% began after ten seconds. The one-way delay is 31 ms without it.

| | median, ms | worst once settled | worst as the loss began |
| --- | --- | --- | --- |
| BBR, one connection | 85 | 383 | 384 |
| 64 stripes, where one that has lost nothing yet is not limited | over 20,000 | | |
| each given its congestion window | 165 | 629 | 3,350 to 4,578, in five runs |
| **and at most 24 KB** (kept) | 155 | 643 | 312 to 410, in five runs |
| and with timeouts of 50 ms for 200, that do not double (d9c88f48; reverted) | 148 | 800 | 401 |

Votes, on their own lane, took 31 ms, and about 142 when one was lost. On a path of 30 Mbit/s that records had filled, they took 120 ms beside stripes, and 45 with BBR. In the first seconds of that they took up to 600 and 800.

Our wrong guesses:

- **That the kernel's least round trip tells a near peer from a far one, and a queue from loss.** It is remembered for five minutes. When a link grew from 0 to 60 ms, nothing was striped, and 88% of reports were refused. Now only `Files` goes by it.
- **That a connection takes all that its window allows.** A new socket's buffer is smaller. The one writer waited there, and the other stripes stood idle three quarters of the time.
- **That any wait with a resent packet means loss.** A busy machine resends a few on a sound link, which then opened 64 connections. The wait must now add up to 200 ms in a second.

The case that used to stop, a fifth of the coast without BBR, now missed nothing at 0.1% or 1%: the worst picture took 971 ms, and the worst acknowledgement 748.

Then whole nodes of three cores ran the full coast, 122,000 reports a second, 60 ms apart, with 1% of loss for 30 s.

| | pictures: median; worst | seconds with a late picture | acknowledgements: median; worst | timely reports refused |
| --- | --- | --- | --- | --- |
| BBR | 567 ms; 1,633 | 0 | 254 ms; 1,326 | 0 |
| stripes | 731 ms; 15 of 1,200 never came | **5** | 434 ms; 2,494 | 0 |
| BBR, where the delay also leapt from 0 to 60 ms, for 60 s | 1,097 ms; 1,049 of 2,400 never came | **27** | | **12%** |

With stripes, a node fetched its pictures from a peer in four of those seconds, and that link took 2.3 s to grow from 4 connections to 64. `Pictures` now gets all at once. That run was not repeated.
In the last row we suspect BBR, which sizes its window by the least round trip of the last ten seconds. We did not trace it. To replace a link whose round trip has leapt is the thing to try.

## Beats

| option | |
| --- | --- |
| only among a log's members, and the directory tells the rest | scans would then wait for the directory to learn a leader. And empty disks would take a charter up again, if the log had moved to nodes that are down |
| gossip through others | a beat proves nothing unless it comes from its node |
| **members hear each; the others hear news, and take turns** (kept, 72dc4229) | the cost is the same in any cluster, and every node still hears every roster |

A doubted replica asks the members of *its* roster, which may be old. So a node also beats to any other that takes it for a member.
The log's simulation now has those narrow beats, with no news and a turn only every 3 s. It ran 300,466 faults (1,243 storms, 41,237 bad disks) with no loss and no stall.

One thing broke. Nodes now notice a stop at different times, and meanwhile it looked like a broken link, for which leaders hand over. They did so in a row, and a final lacked its mail.
A link now counts as broken only once all have had time to notice.

A node asks nine voters for the time, and its own logs' members. To ask only the members would let two wrong clocks set a sector's time, so they are enough only for a node that starts while most are silent.

## What an idle node costs

| three nodes, one sector | cores | Mbit/s |
| --- | --- | --- |
| 18c5b366 | 0.135 | 0.58 |
| without NATS | 0.118 | 0.58 |
| narrow beats, in CBOR | 0.112 | 0.34 |
| the log's loops wake together (now `sleep.About`) | 0.072 | 0.33 |
| the replica's and history's too | **0.062** | 0.33 |
| *sixty nodes on eleven cores, one sector* | **0.043** | 0.20 |
| *sixty nodes, 22 sectors* | **0.097** | 0.90 |

We blamed JSON and NATS, which were a sixth. Most of it was waking: some thirty loops each had their own phase, and on this machine a wake costs more than the work.
Half of what is left is still Go's scheduler and its monitor thread. To halve it, an idle log must stop its twenty heartbeats a second, and the loops must wait for events. We did neither.
With many sectors, each also logs a watermark in every other each second. That grows as their square, and is a rule of the sectors, not of the transport.

## What a second reading found

| fault | how it showed | remedy |
| --- | --- | --- |
| Only the logs, the directory and history asked which cluster a peer was of. Versions, statuses, divisions and verdicts came from anyone with a certificate | Two centres had both taken over. Within two seconds of meeting, all three replicas had stood down | the log screens each beat, and tells the transport whom to believe |
| HTTP/2 numbers 2³⁰ calls on a connection. Go's then refuses more, but stays open, and our pulses kept it so | With the counter wound on, every call failed. By arithmetic, a gateway at 240 scans a second gets there in 52 days | a link that can take no call is replaced |
| A dial counted as done, whichever node answered | Where another node had a peer's old address, calls to that peer hung | the greeting says whom it is for |

We could have put the cluster's id in the greeting. But a node learns it after it has connected, and two centres that have taken over share one. A check in each hearer was what had already been forgotten four times.
Trust ends with the last link, or a node that returned from another cluster would be believed until its first beat.

Machines that are left out of a restore can still return on their old disks, and be a majority of the old cluster. On real processes, two of those accepted 29 reports that the restored cluster never had.
Neither side can know that it is the wrong one, so `status` now warns of the other, where it had said nothing.

## The port onto 41420ded

The figures above are of 86153a0a, a tree that never reached main. The transport was taken from there, keeping every later fix.

Beats among members alone can found a log twice. Move a log from a, b and c to d, e and f, and empty the first three disks: they took up the charter again and voted, in 20 seeds of 20. 20,000 random faults did not show it.
Nodes never did so, since a beat carries every roster together with the directory's. But the log's simulation handed each node the charter at every start. It now does so only while the log is new, and
`TestFormerHoldersThatAreEmptiedDoNotFoundTheLogAgain` has the script.

The old test of K-27 sends 65 Mbit/s over real packets at 60 ms and 0.1% of loss, with Reno. The port failed 3 runs of 26: up to 60% of the log took over 2 s.
A link widened only after three resent packets. An early loss leaves a window of 20 KB, at which the third is seconds away. One now suffices, beside the 200 ms of waiting, and 24 runs of 24 passed.

## What the log costs under load

The machine was busy, so each comparison is of programs that ran side by side. Figures are thousandths of a core, for one node.

| three idle nodes of the coast | cost | wakes a second |
| --- | --- | --- |
| 41420ded | 55 to 59 | 2,030 |
| the transport | 29 to 38 | 1,070 |

Under the full coast, `perf` then gave Raft and the links 51 to 69, and the store 53 to 62. The aims were 45 and 25.
`BenchmarkFullLoad -bytes 32000` has the same 240 records and 7.7 MB a second. It counts the whole process, with its scheduler and collector.

| two runs | cost | from an append until it is read, median |
| --- | --- | --- |
| before | 161, 177 | 7 ms, 5 ms |
| the leader gathers large records for 10 ms (kept) | 140, 144 | 13 ms, 12 ms |
| and the patrol rests seven times as long as it has read (kept) | 130, 135 | 13 ms, 12 ms |

Gathering costs an acknowledgement 6 ms, and a picture nothing: a tick is small, and takes the waiting records along. A log under 1 MB a second gathers nothing.
The patrol had read 8 MB a second, which is all that the coast writes, though history reads the same records and they are trimmed within a minute.

What is left is flat: no call takes over 9. The floor is about 21 for the links and 8 for the store. Pebble writes each record twice and copies it four more times, which is about 17.
Only a store of plain segment files would remove that. It would be a new format under the most delicate rules, for 0.05 of a core on the whole coast, so we did not build it.

## On real nodes, after the port

`fifty`, 24,000 reports a second, on three nodes in network namespaces. The machine had three to five runnable threads for each core. Each row is 30 s of one run.

| round trip; loss each way | pictures missed or late | timely reports refused | worst picture of the run |
| --- | --- | --- | --- |
| CUBIC: 60 ms; 0, then 0.1%, then 1% | 0 | 0 | 0.95 s |
| BBR: a leap from 0 to 300 ms, then 60 ms and 1% | 0 | 0 | 1.69 s |

A loaded `bay` of 41420ded was stopped and started with the new program: ready in 1.9 s, with all 715,839 acknowledged reports. One of 4f62cb78 was killed: ready in 9.4 s.

Dials that took 2 s on a link that was otherwise quick kept the later lanes from ever connecting (P-202). A dial now gets twice as long as the last one to that peer took.

**The full coast over lossy links is not shown.** One run, with CUBIC at 60 ms and 0.1%, missed every picture and refused 37% of timely reports. The machine then had four runnable threads for each core,
sixty other nodes were starting, and the load itself ran 5 s behind. Over loopback that machine missed most of the coast's pictures too. So the run says nothing either way, and should be repeated on an idle one.

The simulation ran 322 fresh seeds of 20 drawn faults, from 641000 and 642000, and 30 with centres or a witness. One failed: seed 641261 had 98.42% of finals inside their 99% ellipse, where the limit is 98.5.
It has 98.58% at 41420ded, 98.52% just before this transport, and 98.55% just after. In its worst example the track equals the oracle.
