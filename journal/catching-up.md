# Catching up without doing the work

**A replica that is behind now avoids most of its backlog in place of working it off.** It restarts from a bookmark of a few seconds ago, leaps to a peer's newer one,
and, if every replica is behind, has the log leave out four live steps in five. On three cores a node under the hard load, pictures are back 2 to 9 s after an outage, where they took 16.
**Memory misses its limit** (2.9 to 3.1 GiB in outages, against 2.5), and so does the worst return (limit 8 s).

*Leaps have since been [deleted](recorder.md), and so has [the hurry](present-first.md#short-of-cores). Bookmarks are saved only when needed.*

## The problem

Under the hard load, a power cut on three 4-core machines cost 85 s of pictures, and repeated ones ended the cluster ([scheduler.md](scheduler.md)).
A restart began at the last closed stretch, up to 19 s back. Each second of that, and of the outage, costs about 0.8 core-seconds: two steps (0.32), their pictures, alerts and digests (0.34),
and decoding and judging the records (0.1). The present costs the same again, and the sites' backlog comes on top. With little to spare, a replica gained on the present slowly, or never.

## What we built

**Bookmarks.** Between the checkpoints of two seals, two more are saved, 5 s apart, by the replicas in turn. A restart takes the newest from any node. A bookmark also has the digests and
stored tracks of the stretch so far: without those, history's writer would repeat the very steps that were spared. It is not compressed, since zstd took longer (0.48 core-seconds) than making it (0.32).
It costs each follower about 0.04 of a core, and 50 MB of disk every 15 s.

**Leaps.** A replica whose steps are 2.5 s behind takes a peer's bookmark *in place*. It already has the ledger and the open reports, and needs only the results of the steps.
So every fifth final has a switch in each chain of links (`sector/shortcut.go`), and the steps before it are dropped. Verdicts never pause for it.

**A hurry.** When every replica is 4 s behind, nobody will see the next live pictures in time. A tick then says so, and for a second only the end of a round has a live step.
The log decides it, so all replicas and every replay agree. The finals do not change. The price is that those seconds have no revision 0, for good, and that alerts look only every 5 s meanwhile.

**Smaller things.**
- History is written by the leader only while it is among the foremost replicas.
- The writer waits up to 8 s for a catch-up.
- A restart reads its last 13 s from the log, where Parquet took twice as long, and decodes beside judging.
- Nobody draws a revision 0 that an outage has passed over, unless it is asked for.
- In a storm a scan waits 4 s for its place, where it was refused after 1 s and came straight back. If its site gives up first it needs no answer. That made the
  special refusal of late scans needless, which listed no reports and so broke the contract.
- The log keeps 80 s, not 20, while a replica recovers. A file crosses the bus twelve chunks at a time.

## The figures

One shared machine, with each node pinned to its cores, TLS, no delay between nodes, and disks in memory. Three of these cores are roughly a 4-core virtual machine, which loses one to its network. One run each.

| cores | commit | fault | pictures within 2 s again, after the return | ready | timely reports refused | peak GiB |
| --- | --- | --- | --- | --- | --- | --- |
| 3 | 3b71233 | one killed for 6 s | never late | 9 s | | |
| 3 | | all killed for 6 s | 16 s | | 3.4% of 100 s | 3.4 |
| 3 | b0126a4 | one killed; one frozen for 8 s; an empty disk | never late | 4; 4; 7 s | | |
| 3 | | all killed for 6 s | 8 s | 10 s | 1.1% of 95 s | 2.7 |
| 3 | 9f84339 | five outages of 4 to 10 s, 41 to 45 s apart | 9, 2, 8, 6 and 4 s | 6.5 to 11.3 s | 3.2% of 275 s | 3.1 |
| 3 | | an empty disk; one frozen for 18 s | never late | 12 s, with its history; 5 s | | 3.4 |
| 3 | | all killed for 40 s | 20 s | 20 s | 36% of 100 s, most of it the outage itself | 3.5 |
| 2 | 351ec8c, nearly | three outages of 6 to 10 s, 39 to 45 s apart | 14, 8 and 17 s | 12 to 21 s | 6.2% of 135 s | 3.0 |

The steady path got cheaper between these commits too, so not all of the gain is this work's. We did not run the leap or the hurry by itself.

**Twice the reports for a minute** (b0126a4) needs no shedding. On three cores the worst picture took 0.7 s, nothing was refused, and a node reached 2.6 GiB.
On two, 12 seconds of 110 had a picture over 2 s, the worst 2.9 s, and nothing was refused.

## What we got wrong

- **Bookmarks alone looked enough** on the shared machine. On separate 4-core machines b0126a4 still collapsed at the third outage, in two trios of three. One node ran at the speed of the present,
  and so stayed behind for good. It was the leader, so no stretch was closed, no bookmark had a seal to follow, and the next restart began 100 s back. The leap, the hurry and the choice of writer came of that.
- **The first hurry broke a promise.** A late report could be accepted and closed between two live steps, so none read it, and its label's older report stayed in the picture. The checker found it,
  3 times in 45 million sources, on nodes of one core. The next live step now reads what has closed meanwhile, and the test of restless labels has hurries.
- **A leap left two holes that passed for answers.** If it dropped only a final, the replica's list of versions said that there never was one, and streams on any node could pass over it.
  If it crossed the end of a stretch, trails lacked seconds until the writer had the peer's copy. Reading the code found both; no fault run had.
- **A checkpoint lacked when each site was last heard,** since the watch's memory has that. But a skip clears that memory, and a replica that had restarted then ended an alert of blind water
  that the others kept. No digest covers alerts, so nothing would have noticed. Random hurries, gaps, acts, restarts and leaps against a witness showed it in 5 seeds of 60, and in none since.
- **The ledger forgot with each final.** A replica that is spared some finals then remembered a few seconds more than the others, and called a repeat `duplicate` where they said `late`. It now forgets by the clock.
- **The queue of steps was counted in cuts.** A gap's cuts pin no reports, yet filled it, and a full queue stops the verdicts. It is now counted in records.
- **Four chunks in flight** gave about 20 MB/s between busy machines. We suppose that each hop waits for a core, and have not measured twelve there.

## Options that we did not build

| option | why not |
| --- | --- |
| stretches of 5 s | three times the files, a new form of history, and a restart would still depend on the writer |
| live steps that read an older final, so that the outage's finals can wait | it defers about 1.5 s in 11, and needs a third memory in every checkpoint |
| only the leader writes history | it saves each follower 0.15 of a core, but one bad machine would then write all three copies |

## What is left

- A node that is behind holds 22 MB for each second, and its collector is given 80% of room meanwhile.
- Over HTTP/2 nothing bounds how fast a site can send its backlog again, so the cost of a storm grows with the outage. [P-2](bugs/P-2-repeats.md) took that up.
