# Checking the promises under faults

The checker and the faults were written from the contract and the public interface, apart from the service. [docs/promises.md](../docs/promises.md)
says what is checked and how to run it. This is what was run, what it found, and where the checker itself was wrong.

## Choices

**Hashes in memory, not a recording.** Nine minutes of the full coast are 67 million reports. A report is kept as 32 bytes: hashes of its
label and values, and when it was sent and answered. A picture is kept as its digest and 16 bytes for each source. The run below peaked at 13.5 GiB and 2 cores,
and reading the exports back and recomputing the finals took about three minutes. The price is that a record cannot be checked again later.

**Recomputing from a region's own records.** We first meant to feed the exported reports to `coastpic fuse`. That is exact only if no copy to a
neighbour and no handover was ever too late, and any loss of the majority breaks that: the short set's first run lost 147 copies, and run B lost 389,258. So the export
got `margins=true`, and each region is recomputed from what it accepted, in order of the records' own times. The seams are checked apart: a report acknowledged
in time must have its copies, and a copy must be of a report that counts at home.

**Proxies, not namespaces,** so that partitions work in `make test` without root. There is one for each port, which finds its caller in `/proc`, because
NATS passes addresses on and would get round a proxy for each pair. They delay and hold bytes; real packet loss was tried only on separate machines.

**A real ext4 for each node.** Its shutdown request drops what was not synced, as a power cut does. That found the first bug below, which depends on how a file system leaves a torn page.

## On one machine

Scenario `faults`: 12 sites and 100 vessels in five regions. The machine was shared, at a load average of 30 to 370 on 32 cores, so its delays say nothing.

| commit | seeds | faults | what broke |
| --- | --- | --- | --- |
| just before `fc66cd7` | 1 to 8 | about 100 | seed 5 never came back from a power cut on all nodes. In seed 4 a node vanished without a word in its log; see the doubts |
| `b58fd37` | 1 to 6 | 199 | seeds 2 and 5 never came back, in the same way. Seeds 3 and 6 failed by faults of the checker |
| `0ea5114` | 1 to 6 | 242 | nothing: 1.9 million acknowledged reports, 8,862 finals |
| `77869b8`, with the change of run C | 11 to 16 | 300 | in seed 12 a node never came back from a full disk |
| `75164eb`, with the same change | 11 to 16 | 300 | nothing: 2.1 million acknowledged reports, 10,330 finals |

The two bugs are in [bugs-found.md](bugs-found.md). The checker was wrong twice, and both fixes are in `0ea5114`:

- **Two nodes exported different bytes** for the last half minute. That range reached past the end of the load, and the cluster was still logging handovers
  in it between the two requests. The range now ends with the load, and is read once it is closed. Every byte is still compared.
- **Revision 0 had an ANEES of 1.72.** We fetched the very same 29,251 track-seconds from that cluster's history and scored them again: 0.34. The checker had told the scorer that each
  report was saved when it was sent, so after an outage the scorer dropped reports that pictures still rightly used, and matched those tracks by what was left. It is now told the real
  answers, with the same limits. Scoring the history in the old way lost sources of 1,136 tracks, but did not give 1.72 again, so that cause is likely and not proven.

## On separate machines

Three virtual machines of 4 cores for the nodes, and one of 8 for `coastpic check`: the full coast, 122,000 reports a second, 400 consoles. Their traffic
goes through tunnels that use the same cores. Without a fault the slowest console had each second in 0.3 to 0.9 s.

| run | commit | faults | acknowledged reports | finals recomputed | safety |
| --- | --- | --- | --- | --- | --- |
| A | `fc66cd7` | 21, one machine at a time, 22 s apart | 60.8 million | 8,017 | all kept |
| B | `0ea5114` | 29, overlapping: power lost on all three times, all killed, a three-way partition, an empty disk beside a lagging node; one more console reading every revision | 44.7 million | 6,545 | all kept |

In run A our own script started a killed node before its port was free, and did not notice. So the node with a damaged file stayed down, and the next fault emptied
a second disk. The cluster stopped, as it should. `coastpic admit` on one of the two elected no leader, which was a bug (since fixed); on both it did, and nothing was lost.

### What one machine's failure costs

The limits are 2 s for a picture, 12 s for a final, and no report refused that its site sent within 8 s. No second was skipped. These are from run A:

| fault | times | worst picture | worst final | sent within 8 s, not accepted |
| --- | --- | --- | --- | --- |
| kill | 2 | 1.79 s | 10.9 s | 0 |
| orderly restart | 1 | 0.84 s | 11.4 s | 0 |
| power loss | 3 | **2.35 s** | **12.3 s** | **901** |
| freeze | 2 | **2.27 s** | 11.0 s | **3,099** |
| cut off from everybody | 2 | **2.02 s** | 11.0 s | **455** |
| cut off from its peers | 2 | 1.09 s | 11.3 s | **18,754**, all after the link came back |
| unheard by its peers | 1 | 1.03 s | 10.9 s | 0 |
| deaf to its peers | 1 | 1.46 s | **12.2 s** | **8,457** |
| 50 ms of delay and 2% loss | 1 | 1.02 s | 10.9 s | 0 |
| slow disk, 100 operations a second | 1 | 1.92 s | **12.6 s** | **3,631** |
| full disk | 1 | 1.11 s | 11.2 s | 0 |
| clock 30 s ahead, or behind | 2 | 0.80 s | 10.9 s | 0 |

**So the deadlines are not met.** A client leaves a silent node after 1.5 s, and an election takes up to a second more. Why reports were refused after a partition had healed we do not know:
the guess is that the gateways' windows had narrowed, and let fresh scans go before those that were nearly late. An empty or damaged disk has no valid figure yet.

### A run that failed, and says nothing of safety

Run C repeated the kinds that had missed, on a fresh set of machines, with a change aimed at that guess: a node that is cut off refuses at once, a window widens faster, and every third place in it goes to the scan nearest to
being late. It went far worse. From the third fault on, one node never caught up (its catch-ups stalled, and single reads of its sockets took seconds), so each later fault took the majority; the last two then spoiled two disks at once, and the cluster
stopped. The checker ran out of 32 GiB and gave no findings. We cannot tell whether the cause was a slow machine, that change, or other changes since run B, so **the change was not kept**. The checker had been queueing every `retry` answer, reasons and all, for the scorer. It no longer does; that has not been tried at full load.

In that run the lagging node once condemned its own logs, for `record N cannot be read: deleted message`, while JetStream was resetting its stream. That looks like a false alarm. It loses nothing, but uses up the one disk that may be lost.

### What the loss of the majority costs

Run B was safe but slow. After all three nodes were down for 3 to 5 s, they were voting again 2 s after they started, yet the last console waited 17 to 39 s for a picture (the longer waits had
further faults in them), and reports were refused for half a minute. Each node was recovering 16 regions while it answered `retry` to some 400,000 reports a second.
A site sends a whole scan again if any part of it says `retry`, so about half of what was logged then was duplicates. No deadline covers this, and we have not cured it.

## Doubts

- **One id in two regions.** The contract says that a second shows each vessel once. Revision 0 showed an id twice 82 times in run A and the final 3 times, of 12 million track-seconds in both; in run B, 616 and 302 times. Copies that
  came too late for a neighbour are the likely cause. The checker reports the count and does not fail on it.
- **The node that vanished** did so within seconds of the end of the shell that had started the run, with no panic. We think that something outside killed it. A node's log now says so when a signal ends it, and it has not happened since.
- A turning vessel that nobody has heard of for 13 s is overconfident (NEES 22 in 4-D, seen once, in an outage). Such seconds are too few to move the mean.
- Twelve clusters that were meant to meet the full-disk deadlock again all missed the 90 s after their first fault, together, while other work had stalled the machine's disk. Two nodes started themselves again in that
  stall, so a very slow disk can set that alarm off too. The restart has been seen to work, but not yet on the deadlock itself.
- Only clusters of three were struck, and only with honest sites.
