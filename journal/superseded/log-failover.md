**Superseded** by [raft](../raft.md). The last commit with this mechanism is b2cc901.

# The log's latency and failover

Measured by `benchmark_test.go`: three processes of 4 threads, 16 regions, 1,500 records of 13 KB a second, through
proxies, on one machine that other work kept busy (load 40 to 80 on 32 cores). A delay runs from the append until the
record is read back from the sender's own replica.

| logs on | p50 | p99 | worst | cores a node |
| --- | --- | --- | --- | --- |
| memory (tmpfs) | 1.5 ms | 6.8 ms | 16 ms | 1.07 |
| the shared disk, two runs | 5.2, 6.5 ms | 365, 70 ms | 603, 129 ms | 1.17, 1.04 |

So the tail is the disk's. System calls take 40% of the CPU, half of that in fsync; JetStream writes each record twice.

## Reading the local replica
JetStream's clients cannot choose a replica. Earlier measurements (not ours) had consumers stall for 1.3 to 18 s in a
failover, and direct gets skip holes. We link to the store in our own process instead, and are woken by its callback.
That ties us to one version, and we accept it. Followers learn of a commit only with the next record or heartbeat, so
we had the leader send one. JetStream turned out to do so already ([log-cost.md](log-cost.md)).

## Failover
The longest that any record through the two sound nodes waited, in ms, as median / worst of 4 or 5 faults, logs in memory:

| | while it fails | while it returns | until it has caught up |
| --- | --- | --- | --- |
| killed | 584 / 768 | 43 / 157 | 1,153 / 2,279 |
| emptied | 667 / 720 | 32 / 107 | 971 / 1,139 |
| frozen, two runs | 873 / 1,474 | 626 / 719 | 5,664 / 5,737 |
| cut off, at first | hundreds of records unread after 10 s | | 10 s and more |
| cut off, with `rejoin.go` | 870 / 890 | 81 / 166 | 692 / 1,255 |

These were taken before repeats went by probes ([overload.md](../overload.md)). At commit 292dd6e, with everything below, 5 faults each:

| | while it fails | while it returns | until it has caught up |
| --- | --- | --- | --- |
| killed | 708 / 761 | 54 / 102 | 927 / 1,343 |
| emptied | 614 / 762 | 88 / 160 | 1,345 / 1,691 |
| frozen | 758 / 762 | 709 / 770 | 816 / 2,425 |
| cut off | 710 / 757 | 85 / 217 | 1,351 / 1,738 |

**The partition was the surprise.** Nothing was lost, but the returning node's replicas stood still, so one more failure
would have stopped those regions. A leader that is cut off logs entries that it cannot commit. JetStream drops them one
at a time, and about every other time asks for the next on a subject that nobody answers, and waits 2 s. It also comes
back with a higher term and unseats every leader, and a catch-up that starts during that election sleeps 5 s.

- Forcing a snapshot on the leader would skip the dropping, but the call that does so races with applying. Not tried.
- Cutting the follower's log ourselves would be quick, and a mistake there loses data. Not tried.
- Chosen, because none of it touches an entry, term or vote: a node that hears no majority for 300 ms stops appending and
  campaigning; a follower whose log has just shrunk and stands still is told to ask again; and the 5 s sleep is 1 s.

A watchdog restarts any replica that stands still for 20 s, for the causes that we have not met.

## Heirs
A node leads five or six regions, and each waits for its own random timer, so the slowest took nearly the whole 800 ms. Narrower timers would
split votes. Instead the beats name one heir for each region, which campaigns when the leader has been silent for 400 ms: no sooner
than Raft might have. A frozen node still wakes with expired timers and unseats leaders, but they now campaign again at once.
The longest wait in ms, median / worst of 3 faults, on a busy machine:

| | before | after |
| --- | --- | --- |
| killed | 760 / 1,186 | 458 / 463 |
| frozen | 659 / 761 | 463 / 469 |
| woken | 536 / 607 | 90 / 265 |

Two more waits showed in `coastpic faults`, seeds 4 to 6, one fault each. A deaf leader's heartbeats kept its followers from electing, so it now says in its beat
that it is deaf: the worst picture fell from 1,438 to 415 ms. And nodes that returned after the loss of a majority waited 3 s for a barrier that could not come:
9.2 s fell to 6.1 s, of which the outage itself was 4.7.

### Busy machines
On virtual machines with full cores, two survivors unseated each other, a dozen regions at a time. We did not reproduce that by pinning nodes to one core, so its cause
is not proven. But short stalls do the same: `BenchmarkStalls` stops each node in turn for 250 to 650 ms, 20 times.

With heirs, Raft's timers need not be short. They are now 800 to 1,200 ms, and the heirs' patience grows with the longest recent gap between beats. One run each:

| | elections, in 16 regions | longest wait |
| --- | --- | --- |
| timers of 400 to 800 ms, and a fixed patience | 131 | 1,319 ms |
| **now** | 11 | 667 ms |

A kill, a freeze and a partition then cost 471, 457 and 467 ms (medians of 3; the worst 789), a waking 252, and a slow disk 826. The price is that a failure among late beats takes up to
850 ms, and one for which there is no heir up to 1.2 s.

## A slow disk
Run D ([fault-checking.md](fault-checking.md)) lost 6.5 s to one slow disk, though a slow node was meant to hand its regions over. By reading: it timed its seal,
which first waits for all 17 groups' locks, so the samples grew rare just when the disk was slow. And each handover is several synced writes on that very disk.

Now a write of its own times the disk, and the heirs take the regions without the slow node's help. We made a disk slow by freezing its file system in turns,
which holds up unsynced writes too. We have not tried it here with a true limit on operations.

| | before | after |
| --- | --- | --- |
| the log alone, writes held 150 ms: longest wait, median / worst of 3 | 3,066 / 3,188 ms | 456 / 724 ms |
| held 450 ms of each 500 | 662 / 1,833 ms | 563 / 660 ms |
| the full coast, held 150 ms for 12 s (one run): answered `retry` | 28% | none |
| reports late, of which 24,779 were due so; and unanswered | 238,171; 187,465 | 21,593; none |
| worst picture, final, acknowledgement | 1.4 s, 12.4 s, never | 0.23 s, 10.8 s, 0.44 s |

In the first two rows the disks' images were on the shared disk before, and in memory after; in memory, with no heir campaigning, the first row was 2,674 / 2,980.
"Before" for the full coast is `a596baf`, which also lacks other work of that hour.

**Our first probe saw nothing.** It slept 100 ms between writes, and so always met the last 50 ms of a 150 ms stall, just under the limit of 60. It now sleeps at random. The limit
is also relative now, so that machines which share one slow disk do not take turns to depose each other.

A slow follower syncs each entry alone, and JetStream queues the rest without limit. With the disk slow for 38 s the store started again once it was 25 s behind, the node
peaked at 2,152 MiB, and no report was refused. No automatic test covers that restart. To stop the store as soon as the disk is slow would be simpler, but a busy minute would then cost a replica.

## Two brokers
One NATS server could carry both logs and pictures. With two, the gate can talk to its peers while JetStream is off,
standing down breaks no console's stream, and pictures never queue ahead of votes. It costs a second port.

## A limit
With the first timers, of 400 ms, nodes that were starved of CPU elected all the time. Five test clusters under the race detector, on two
cores of a machine at load 180, made almost no progress, and a rebalance missed its 90 s. Nothing was lost.
