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
the leader sends a heartbeat as soon as it has stored its newest record.

## Failover
The longest that any record through the two sound nodes waited, in ms, as median / worst of 4 or 5 faults, logs in memory:

| | while it fails | while it returns | until it has caught up |
| --- | --- | --- | --- |
| killed | 584 / 768 | 43 / 157 | 1,153 / 2,279 |
| emptied | 667 / 720 | 32 / 107 | 971 / 1,139 |
| frozen, two runs | 873 / 1,474 | 626 / 719 | 5,664 / 5,737 |
| cut off, at first | hundreds of records unread after 10 s | | 10 s and more |
| cut off, with `rejoin.go` | 870 / 890 | 81 / 166 | 692 / 1,255 |

These were taken before repeats went by probes ([overload.md](overload.md)). At commit 292dd6e, with everything below, 5 faults each:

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

A frozen node still wakes with expired timers and causes one election. A watchdog restarts any replica that stands
still for 20 s, for the causes that we have not met.

## Two brokers
One NATS server could carry both logs and pictures. With two, the gate can talk to its peers while JetStream is off,
standing down breaks no console's stream, and pictures never queue ahead of votes. It costs a second port.

## A limit
With 400 ms elections, nodes that are starved of CPU elect all the time. Five test clusters under the race detector, on two
cores of a machine at load 180, made almost no progress, and a rebalance missed its 90 s. Nothing was lost.
