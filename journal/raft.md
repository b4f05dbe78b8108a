# A Raft that we can simulate

**The log now runs on etcd's Raft and Pebble, with three rules for bad disks, in a core that a seed can replay. JetStream and all 19 `go:linkname`s are gone; their last commit is b2cc901.**
[docs/log.md](../docs/log.md) has the rules. This entry has the reasons, and what went wrong on the way.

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

**One rule is bent.** A disk that is known to be old does not vote, unless a second disk is bad. We first made that absolute, and an old test stalled: one disk empty, one old, and the third with every record but
no way to be elected. The vote is as safe as a rebooted node's, so it is now given there, unless some node remembers a commit that no log has.

## What the simulation found
It runs `consensus` itself on five or seven nodes, and checks after every step. Each of 14 rules can be waived, and a short script then loses a record, stalls or panics (`TestEachRuleIsNeeded`).

| found | after | mending |
| --- | --- | --- |
| A disk that had been restored, and made good, was taken for old at a later start, since peers remembered a higher count of its writes | 70,000 faults | they remember its commit index, which catching up restores |
| A late beat from a node's former life made the leader remove a healthy voter | 200,000 | the leader acts only on fresh beats |
| Raft passes a reader's question on under the asker's id. We took the forwarder for that member, and sent its heartbeats to the wrong node until the next election | about 5 million | only a leader takes such a question |
| With five replicas a split vote took 1.05 s, and a deaf leader 1.08 s | at once | the better of two rivals stands again soon; a leader checks its quorum every 300 ms |

Two holes were found by reasoning about writes that are not yet synced, and then shown by scripts. A candidate can win a term that it never syncs, and win it again after a crash. And a leader can commit an entry on a forgotten
acknowledgement *after* the others have answered the doubted node, and then die; so that node asks again whenever anybody restarts.

**One stall is not mended.** The final core had run 5.5 million faults, 846,000 of them bad disks, with no record lost, when seed 200832 stalled. A node's disk was emptied, and then an image of the old one put back.
It was current again, but the leader's removal of it took effect afterwards. Another disk was lost while it was a learner, which left one voter of two. Every record was still on two disks, and the log needs `admit`.
That run ended at 5.77 million. A second, from seed 5000001, added 4.30 million with no failure. So 10.07 million faults lost nothing, and stalled once.

Three of its first failures were its own mistakes. It counted a bad disk as made good while the log still had two voters, took the image of a once empty disk for an empty one, and kept the first of two charters.

## What only real processes found
- **A write loop.** A replica that had ended its doubt saved that again after every sync, and never started. The simulation had always finished all waiting writes at once. It no longer does.
- **A flood of probes.** Raft sends a probe, with a megabyte of records, for each heartbeat that is answered. A thawed follower answers dozens at once, and on a link of 4 MB/s got nothing new for 90 s. Probes now carry no records.
- **Pebble panics** on a file of values that is cut short, so a node crashed at every start. A panic in a read now counts as damage. Pebble also cannot survive a refused write, so on a full disk it never sees one: the write waits.
- Of 30 files removed, cut or flipped, 14 made the store fail its check, 14 did no harm, and 2 opened short without an error. The seal caught those.

## Beside JetStream
The log's own benchmarks ran on each in turn: three processes under mutual TLS on one disk, and one log of 240 records of 80 KB a second. The machine was very busy (a load of 70 to 160 on 32 cores),
so trust the order more than the sizes. JetStream's tree is 2f68bee.

| each node; three runs of 25 s | JetStream | now |
| --- | --- | --- |
| cores | 0.35 to 0.42 | **0.28 to 0.31** |
| acknowledgement p50; p99, ms | 6.8 to 8.4; 39 to 54 | **3.2 to 4.2; 12 to 19** |
| peak MiB | 89 | 85 to 86 |
| written, MB/s | 39.5 | 41 to 41.5 |
| 16 logs, 1,500 records of 13 KB a second, one run: cores; p99; MiB | 0.91; 35; 194 | **0.78; 24; 90** |

| the longest wait of any write in ms, with nodes 15 ms apart: median / worst of 6 | JetStream | now | as it returns: JetStream | now |
| --- | --- | --- | --- | --- |
| the leader is killed | 647 / 729 | **142 / 226** | 98 / 204 | 55 / 71 |
| frozen | 655 / 746 | **530 / 627** | 133 / 440 | 126 / 263 |
| cut off | 622 / 661 | **560 / 611** | 297 / 471 | 136 / 297 |
| emptied (at a load of 130 to 190) | 812 / 1,083 | **147 / 783** | 182 / 820 | 85 / 352 |

A killed node was current again in 0.7 s, against 3.1, and an emptied one in 3.2 s, against 10 (medians). Twenty stalls of 250 to 650 ms caused one election, against none.
**An earlier run of the cut, at a load of about 200, missed both limits:** 838 / 1,170, and 538 / 1,342 on the return, where JetStream had 660 / 795 and 538 / 1,219 at a load of 120 to 185.
Nothing here was measured on separate machines.

## What the fault runs showed
`coastpic faults` kept every promise of safety through 698 faults on three nodes and 240 on five (where no replica moved), but **one more cluster of three lost a stretch of history** (seed 2, at a load of 300).
Two of its disks were emptied a minute apart, and the third's copy was destroyed. Each node had been ready again within seconds, which now says only that its logs are whole: none had yet copied that old stretch.
The log lost nothing there that we could see, but that run's check never ended.
Seed 10, at a lower load, also logged a stretch that could not be repaired. It was stopped before its check had ended, and its cause was not traced.
[History is now refilled at once](refilling-history.md). Both seeds then kept every promise of safety, once each, but on a less busy machine.
