**Superseded** by [raft](../raft.md). The last commit with this mechanism is b2cc901.

# What the log costs a node

We believed that the log took a core of each node, from its own benchmark, and meant to gather records into fewer messages. A profile of a
real node under the full coast said otherwise. Both NATS servers together take **0.3 to 0.4 core** of 1.2 to 1.4, and syncs 0.06 of that. The benchmark
sends more and larger records, and a node that does nothing else pays for waking its threads.

All figures are from one machine that other work kept at a load of 25 to 110 on 32 cores. Trust only the large differences.

## Gathering records does not pay
The coast makes 990 records a second, but no region more than 75. So a few milliseconds gather nothing, and JetStream already syncs together whatever
arrives together. We tried holding every append until the next multiple of 10 ms on all nodes, so that the regions would share packets and the file system's commits. One run each:

| | NATS, cores | in syncs | acknowledgement p50 / p99 |
| --- | --- | --- | --- |
| at once (kept) | 0.34 | 0.065 | 6 / 74 ms |
| every 10 ms | 0.35 | 0.064 | 21 / 319 ms |

That was one `Sleep` in `publish`, and was not committed. To hold whole scans did pay later: [speed-lean.md](../speed-lean.md). Compressing packed records again costs under 0.01 core, so we left it.

## The tail was the snapshots
JetStream syncs a stream only at a snapshot, 8 MB at once, and applies no record meanwhile. We now sync each block soon after it is full.
`BenchmarkFullLoad`, three runs of 10 s each, in turn:

| | cores | p99, ms |
| --- | --- | --- |
| before | 1.14, 1.16, 1.11 | 37, 51, 56 |
| without our heartbeat after each commit, which repeated JetStream's | 1.06, 1.10, 1.06 | 66, 35, 51 |
| and blocks of 1 MB | 1.12, 1.03, 1.08 | 60, 22, 31 |
| **and full blocks synced ahead** | 1.04, 1.10, 1.10 | **22, 13, 13** |

The system reports a failed write to only one who asks, so if our sync fails the logs count as damaged.

On the full coast, acknowledgements' p99 was 59 and 104 ms before, and 74 and 66 ms after: that is within the noise, and we claim no gain there. With the logs in memory it was 47 ms.

## Buffers
Each stream and each Raft log keeps its newest block in memory, and older ones for 10 s.

| | in a node's heap |
| --- | --- |
| blocks of 8 and 4 MB | 270 MB |
| of 1 MB | 141 MB |
| and dropped after 0.7 s unused | **56 MB** |

We had expected the second row to be 32 MB, having forgotten the older blocks. No option sets either figure, so `broker/blocks.go` reaches in.
A power cut may now tear more files, but still only those beyond the last snapshot: 46 rounds of `TestPowerCuts` lost nothing and raised no false alarm. The node's peak does not fall by itself, since the collector paces itself to a fixed size.

Beats still go from every node to all. We did not measure or change that.
