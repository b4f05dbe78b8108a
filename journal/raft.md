# A Raft that we can simulate

**The log now runs on etcd's Raft and Pebble, with three rules for bad disks, in a core that a seed can replay. JetStream and all 19 `go:linkname`s are gone; their last commit is b2cc901.**
[the page on the log](../internal/cluster/log/README.md) has the rules. This entry has the reasons, and what went wrong on the way.

## The problem
JetStream lost acknowledged records when a disk was empty, old or damaged ([old-disks](superseded/old-disks.md)). It offers no way to filter a vote, no learners and no new member ids,
so we held it back from outside: a gate, fences, a parser of its files, and a logger that ended its goroutines. Five of seven mendings could themselves lose records, no fault run could be replayed,
and [one stall](superseded/empty-logs.md#the-stall-that-is-left) still needed an administrator.

## Which library, and which rules
These two comparisons come from the design's prototypes. With 16 logs and 1,500 records of 13 KB a second, a node used 1.27 cores on JetStream, 0.93 on etcd's Raft with Pebble, 0.66 with a plain file,
and 1.02 on Dragonboat. We took Pebble over the file so as not to write a storage engine. hashicorp/raft has its own timers, and cannot be driven from a seed.

| of 200 storms | lost a record | stayed stuck |
| --- | --- | --- |
| Raft alone | 93 | 29 |
| a new id for an empty disk, and no more | 61 | 17 |
| a new id at every reboot; or no vote until a fresh commit | 0 | 200 |
| a doubted replica asks only a majority | 27 | 5 |
| **all three rules** | 0 | 0 |

## Where we left the design, and why
| the design | what we built | why |
| --- | --- | --- |
| a log begins with one voter, and grows | a charter that all compute, and take up as doubted | on paper, each way of choosing a founder had a race when its disk was lost. An empty disk is just the oldest image, so rule 2 covers it |
| a snapshot brings the kept records | it is only the trim point, and the records follow as entries | no second way to stream, and Raft's flow control bounds the memory |
| moves by joint consensus | one change at a time | no joint states. A voter is removed only if a majority stays as large |
| Raft's own entries read as ticks | sequences skip them | they have no stamp. The list of them also gives every entry's term |
| `admit` on the survivor | on any waiting node; the floor picks the best log | the administrator need not know which is best |
| one more group with records, for the nodes | a note in one roster | every node already hears of rosters, and saves them |

Replicas no longer compare hashes of their records. That guarded against JetStream's own divergence; Pebble checks every block, and replicas still compare pictures.

## No vote before a catch-up
The design let a doubted replica vote for any log at or above its floor, since after a power cut on all nodes there is no leader to catch up from. That is safe, but it is a vote before a catch-up.

| we tried | |
| --- | --- |
| a disk that is known to be old does not vote | an old test stalled: one disk empty, one old, and the third with every record but no way to be elected |
| it votes if a second disk is bad (until 725d5d3) | no stall, but an exception to the promise, and a second kind of doubt in every vote |
| **every doubted replica copies from a peer that reaches its floor, and only then opens Raft** | kept. No vote needs filtering, and that test passes unchanged |

The copy must not run beside Raft: it may replace entries that a leader counts on. It drops only entries that a log at the floor lacks, since a rebooted disk may hold the last other copy of the rest.
It also did away with the raised term. That made the leader forget what the replica had matched, which the replica now has again, so a node returns without an election.
The price is one megabyte for each round trip and sync, until the floor, where Raft would keep eight in flight.

## What the simulation found
It runs `consensus` itself on five or seven nodes, and checks after every step. Each of 17 rules can be waived, and a short script then loses a record, stalls or panics (`TestEachRuleIsNeeded`).

| found | after | mending |
| --- | --- | --- |
| A disk that had been restored, and made good, was taken for old at a later start, since peers remembered a higher count of its writes | 70,000 faults | they remember its commit index, which catching up restores |
| A late beat from a node's former life made the leader remove a healthy voter | 200,000 | the leader acts only on fresh beats |
| Raft passes a reader's question on under the asker's id. We took the forwarder for that member, and sent its heartbeats to the wrong node until the next election | about 5 million | only a leader takes such a question |
| With five replicas a split vote took 1.05 s, and a deaf leader 1.08 s | at once | the better of two rivals stands again soon; a leader checks its quorum every 300 ms |

Two holes were found by reasoning about writes that are not yet synced, and then shown by scripts. A candidate can win a term that it never syncs, and win it again after a crash. And a leader can commit an entry on a forgotten
acknowledgement *after* the others have answered the doubted node, and then die; so that node asks again whenever anybody restarts.

Four more came with two stricter invariants: no disk votes before it has all that was committed when it went bad, and a replica that is current stays a voter.

| found | after | mending |
| --- | --- | --- |
| An emptied disk got its vote with only a snapshot, from a leader that had just started and so thought that anything kept up | at once | a learner must have the entry that added it |
| A disk was emptied and then put back. It became current while its own removal was applied but not yet synced, and the loss of a second disk left one voter of two. We had blamed a late commit, and were wrong | 5.8 million | it must be a voter in the newest roster, and have applied all that it began with |
| An administrator's repeated `admit` began a new epoch while the last was still copying, for ever | at once | a log whose commits advance is not stuck |
| A replica was elected with its own removal in its log, and went on leading a log that it was no part of | twice in 10 million | it steps down |

**The final core then ran those 10.0 million faults again (seeds 0 to 41384, 1.37 million bad disks) with no loss and no stall.** That takes 2.3 core-hours.
Another 10.0 million, from seed 100000, had no stall and one alarm (seed 110664), which was the simulation's own mistake. After an `admit` it demanded a record that only the abandoned node had,
because a survivor held the *next* one by chance, from a deposed leader. It now reads a survivor's log only as far as that agrees. The 20 million were not run again after that.

Three of its first failures were its own mistakes. It counted a bad disk as made good while the log still had two voters, took the image of a once empty disk for an empty one, and kept the first of two charters.

## What only real processes found
- **A write loop.** A replica that had ended its doubt saved that again after every sync, and never started. The simulation had always finished all waiting writes at once. It no longer does.
- **A flood of probes.** Raft sends a probe, with a megabyte of records, for each heartbeat that is answered. A thawed follower answers dozens at once, and on a link of 4 MB/s got nothing new for 90 s. Probes now carry no records.
- **Pebble panics** on a file of values that is cut short, so a node crashed at every start. A panic in a read now counts as damage. Pebble also cannot survive a refused write, so on a full disk it never sees one: the write waits.
- Of 30 files removed, cut or flipped, 14 made the store fail its check, 14 did no harm, and 2 opened short without an error. The seal caught those.

## Beside JetStream
The log's own benchmarks ran on b2cc901 and 9445557 in turn, three times each, on an idle machine of 32 cores: three processes under mutual TLS on one disk, and one log of 240 records of 80 KB a second.
No tracker runs in them. `go test ./internal/cluster/log -run '^$' -bench FullLoad -benchtime 25x` gives the first table, and `-bench Failover -benchtime 3x -args -round-trip 15ms` the second.

| each node; the range of three runs | JetStream | now |
| --- | --- | --- |
| cores | 0.42 to 0.52 | **0.34 to 0.35** |
| acknowledgement p50; p99, ms | 4.7 to 4.9; 12 to 17 | **2.5 to 2.7; 4.9 to 5.6** |
| peak MiB | 83 to 85 | 83 to 85 |
| written, MB/s | 39.5 | 41 |

| the longest wait of any write in ms: median / worst of 9 | JetStream | now | as it returns: JetStream | now | s until it is current: JetStream | now |
| --- | --- | --- | --- | --- | --- | --- |
| the leader is killed | 612 / 637 | **107 / 114** | 66 / 136 | 59 / 83 | 1.8 | 0.6 |
| frozen | 583 / 631 | **503 / 517** | 49 / 95 | 69 / 89 | 0.9 | 0.4 |
| cut off | 583 / 739 | **513 / 548** | 249 / 369 | 108 / 145 | 0.8 | 1.3 |
| emptied | 621 / 856 | **114 / 118** | 48 / 120 | 79 / 93 | 3.6 | 1.7 |

A node that was cut off is current later than before, probably because a silent connection is replaced only after 2 s. No write waits for that.
On a machine with two to six times more work than cores the order was the same, but **one run of the cut missed both limits there:** 1,170 ms, and 1,342 on the return, where JetStream had 795 and 1,219.
Nothing here was measured on separate machines.

## What the fault runs showed
`coastpic faults` kept every promise of safety through 698 faults on three nodes and 240 on five (where no replica moved), but **one more cluster of three lost a stretch of history** (seed 2, at a load of 300).
Two of its disks were emptied a minute apart, and the third's copy was destroyed. Each node had been ready again within seconds, which now says only that its logs are whole: none had yet copied that old stretch.
The log lost nothing there that we could see, but that run's check never ended.
Seed 10, at a lower load, also logged a stretch that could not be repaired. It was stopped before its check had ended, and its cause was not traced.
[History is now refilled at once](refilling-history.md). Both seeds then kept every promise of safety, once each, but on a less busy machine.

No replica had moved because the small coast is one sector, which no rebalance can improve. The fault run now asks for a move, and `--replicas 5` strikes logs of five.
Then 92 faults with 30 moves, and 161 faults on five replicas, kept every promise of safety. Two of five killed at once held one picture for 1.3 s, and missed the deadlines.
