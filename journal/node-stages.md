# A node's cost, stage by stage

The full coast on three nodes with four threads' work each, seed 7, over loopback. Thousandths of a core, from Go's profile of 30 s, one run each, on a shared Xeon whose load was 25 to 50.
The first column is a353c7cc. The others also have that day's changes to the tracker. Stages that nobody changed fell by about a fifth between the runs, so only larger falls mean anything.

| stage | the busiest, before | the busiest, after | the recorder, after | floor |
| --- | --- | --- | --- | --- |
| steps, drawing and alerts | 1,078 | 695 | 0 | |
| the collector | 242 | 164 | 35 | 0 |
| checkpoints | 79 | 51 | 0 | 2 |
| [Parquet](history-writer.md), with the rounding of tracks | 252 | 33 | 70 | 20 |
| history's copies and checks, and rounding for frames | 25 | 17 | 16 | 5 |
| gateway and HTTP | 62 | 43 | 46 | 20 |
| unpacking and admission | 64 | 39 | 37 | 7 |
| digests and consoles | 82 | 50 | 21 | 20 |
| raft and the transport | 48 | 36 | 53 | 21 |
| the log's store | 34 | 27 | 25 | 8 |
| [the scheduler](heap-room.md), and all else | 73 | 31 | 30 | 0 |
| **all** | **2,039** | **1,187** | **334** | |

By the system's count the three took 2.83 cores and the busiest 1.24, for 4.44 and 2.12. Two later runs, which differ only in when a lull begins, took 3.23 and 3.37, and 1.44 and 1.48. The targets of 2.6 and 1.07 are missed.

## What stands in the way

- **The collector runs each second.** A node makes 320 MB of garbage a second and keeps 730 alive, so two seconds do not fit [the budget](heap-room.md). A budget of 1,400 MiB should save 0.08 of a core on each node that computes, and miss the target for memory.
  Marking is nearly all the tracker's strands, which have four pointers each.
- **Checkpoints** are the tracker's codec, and a quarter S2. If the two that compute made one in turn, each would save half, and a restart of all nodes would replay up to 15 s more. Not built: recovery is the scarcer.
- **The rest is a dozen stages of 10 to 35,** with no function over 10. Segment files for the log would save about 15 on each node, for a migration of the only copy of the newest reports. Not built.

## Evidence

| 4 threads, beside live traffic unless it says otherwise | reports in the box | seconds | core-seconds |
| --- | --- | --- | --- |
| the full coast, 3 minutes of a box with 860 passages, the sites stopped, before | about 1.3 million | 18, and it had first failed after 79 | 17, and 27 for replays |
| `fifty`, 15 minutes of a box with 180 vessels, after | 2.3 million | 9.7 | 27, with the node's own work |

The failure was a wait of 30 s for the alerts of the export's start, which were being fused again on a starved node. The export now asks again, compresses on two more cores, and reads the next stretch meanwhile.
A box's own cost goes by its reports, since other pages are skipped. On the full coast each replay, of which there are two or three, adds about 9 core-seconds. **Fifteen minutes of the full coast were not run,** for want of disk.

## The past, on the full coast

7f4778e0 with seed 6807, on three nodes of four cores of an EPYC, beside the live load and its 400 consoles. One run, in which the host was at times short of processors.

| | measured | target |
| --- | --- | --- |
| history a day on a replica, by `status` after two minutes | 399.6 GB | 400 |
| a past second's view of the whole coast, at each node | 0.10; 0.20; 0.30 s | 0.5 |
| one region's picture, as stored | 0.07; 0.09; 0.39 s | 0.5 |
| a search in a past second | 0.31; 0.51; 0.56 s | 0.5, missed |
| evidence of **105 s,** for 7 km by 7 of the strait: 771,000 reports | 26.5 s | 30 s for 15 minutes |
| the same for 11 km by 11 of open coast: 79,000 reports | 8.6 s | |

So 15 minutes of the strait's box miss their target, by several times. The node that exported reached 3,502 MiB, and the worst picture took 960 ms.

## What else the profile shows

On `fifty`, the stages outside the tracker were each 12 to 24 thousandths of a core on a node that computes, but for the collector's 51 and the steps' 246. No function of ours among them had over 6.
What is not the tracker's is about a quarter of the garbage, in a dozen places. The largest that could go is the replica's copy of each record, at 2%. It stays: without it a report's bytes would rest on Raft never sharing a buffer.
