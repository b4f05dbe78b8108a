**Superseded** by [raft](../raft.md). The last commit with this mechanism is b2cc901.

# Empty, old and damaged disks

## The problem, reproduced
Earlier measurements (not ours) said that JetStream loses acknowledged messages when a replica's disk is
empty, old or damaged. We reproduced that on nats-server 2.15.3, embedded. `loss_test.go` runs each case on
bare JetStream (`-args -stock`) and behind our guards. Records are acknowledged by A and B while C is away. Then:

| case | bare JetStream | runs that lost, of those that finished | guarded |
| --- | --- | --- | --- |
| B is emptied; A dies while B and C catch up | 260 to 332 of 421 lost | 3 of 3 | none lost |
| A down; B restored from an older copy | 100 of 121 lost, and A returns with another history | 10 of 10 | none lost |
| one bit flips on B, after a clean stop | 1 of 422 lost on B; in two runs 323 on C too | 4 of 4; three more never caught up in 60 s | none lost |
| a file is cut on B (a fourth case) | 72 of 121 lost | 6 of 6 | none lost |

These are the runs after the test's set-up was right. At first the empty disk and the cut file lost nothing: the
records were padded with zeros, which JetStream compresses, so catching up was over at once. And a bit flipped after
`kill -9` did no harm, since JetStream then makes the stream anew from its Raft log.

## Options
1. **Detect bad disks, and gate only those.** Each detector has a blind spot, and a miss is a loss.
2. **Gate every start** behind a write that the others commit without this node. It is safe whatever the disk
   holds, and costs little: at full load a killed node was ready in 1.2 s, an emptied one in 1.0 s (medians of 4, logs of
   under a minute, in memory). We chose this. Detection is left for when too few others run.
3. **Replace JetStream by etcd's Raft.** Not built: no loss was found that could not be closed from outside.

## When there can be no barrier
A counter that peers remember was the suggested detector. It cannot decide the old-disk case itself: if C was away
when the copy was made, C's memory fits the copy, and only A knows better. Waiting for every node is safe, but then
two crashed processes of three would not recover until the third came back too.

So a node also asks whether these are the very files that it wrote. Each of two seal files records the boot, inode
and change time of the other. A restored copy cannot match, and a restored disk image needs a reboot.

| disk | starts without a barrier |
| --- | --- |
| untouched | with any majority |
| rebooted or copied | only with every voter present, and after the others if it is the most suspect |
| known bad | never |

The price: after a power cut that one machine does not survive, the other two wait for `coastpic admit`. We could not
tell that from a cold image restored on one of them, and waiting costs only time.

## After an override
`coastpic admit` can start a second history, and the absent nodes hold the first. Raft cannot merge them: JetStream takes
any entry below its commit as matching.

| option | |
| --- | --- |
| once the admitted node has caught up, remember the absent one's counter as far higher | our first fix. It missed an early return, two missing nodes, and a node that never stopped, since only the gate looks at counters |
| raise the Raft terms of the new history | not built: the old node could not lead, but would follow with its wrong records |
| a new name for the NATS cluster | not built: JetStream stores that name in each stream's placement |
| **a count of overrides for each absent node, whose hash both ends must name in the TLS handshake** | chosen: no Raft message can cross from one history to the other |

`fence_test.go` has the two cases that need no luck. Before the fence, the node that kept running behind a partition led again, and was
ready without 5 of 6 acknowledged records; of two missing nodes, one lacked 6 of 6. The price: the present nodes restart their stores once, and if the missing nodes were a
region's majority, one of them needs an override too.

## Wrong guesses
- **"Inode plus a change time within 0.5 s of the write tells a copy."** A test deleted and restored a folder in less than
  that, and ext4 gave out the same inodes. Hence the exact comparison.
- **"A copy taken in the last 0.3 s before everybody stops will not happen."** We wrote it down as a limit, and our own
  test hit it within the hour, losing records. Hence the ranking of suspicion.
- **"The node need only put barriers in its own regions."** It learnt which those were from its peers' beats, and one
  was wrong ([bugs-found.md](../bugs-found.md)). It now writes to all.
- **"A flipped bit in `peers.idx`, which has no checksum, could make a group of one."** It lost nothing on bare JetStream
  either (1 run), probably because the Raft log repeats the membership. We added no check.
- **"Any bad checksum is damage."** JetStream syncs a stream only at its group's snapshots, so a power cut may tear any
  later block. Calling that damage would hold every node at the gate at once.

## Under storms
`TestStorm` strikes up to three nodes at once under load: kills, freezes, partitions, doubtful restarts, and one empty,
old, flipped or cut disk. Seeds 1 to 20, on three and five nodes, struck 1,304 faults, and 232 of them at commit 292dd6e.
`TestPowerCuts` drops unsynced writes on ext4, on one, two or all three nodes: 102 rounds, 24 of them at that commit.
Nothing was lost in either, and no administrator was needed. Neither trims the log, so both missed the false alarm in a
quiet region that the checker found.

The storms missed both losses above. Those showed only when the short tests ran many times over on a busy machine,
which varies the timing more than our random pauses do.
