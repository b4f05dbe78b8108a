# The whole cluster in one process

## The problem

Faults on real processes run in real time, two cores to a cluster, and a power cut needs root. A few hundred faults were a day's evidence, and a fault could
not be aimed between two writes. Most of the later bugs were in the meeting of two mechanisms, such as an upgrade and a division, which nobody had thought to script.

## What was chosen

Real `node.Run`s and the real load run inside one `testing/synctest` bubble. The director of `internal/trial/faults` strikes real and simulated machines through one interface, and the same checker judges both.
The alternatives in this table were weighed by reading, unless they have a figure.

| question | chosen | the other way |
| --- | --- | --- |
| how files are reached | package `disk`, with the names of `os`. The path chooses the file system, as with a mount | a file system in every configuration: about 110 calls, and their callers, in packages that were being rewritten |
| the disk | our own, which keeps what each unsynced write overwrote. A test holds it to a real folder | Pebble's crashable one has no flags, truncation or inodes, which the seals need |
| a kill | close the sockets and give the machine an image of the disk, in one instant. The old process then stops on a disk that nobody reads | fail its calls: the store halts for ever inside Pebble, with locks held |
| the bus | 170 lines that speak NATS's protocol to the real client | real servers dial their own sockets, and one shared server cannot be partitioned |
| isolation | a process for each test | libraries keep channels in globals, and a node's panic would end the sweep |
| a crash amid work | a trap on the n-th change to the disk | by the clock it never falls between two steps, since work takes no time |

## What went wrong

- **A wait for a `sync.Mutex` stops the simulated clock.** It did so in history's locks, in a node that started itself again under a lock, and in Pebble's flush on a full disk.
  Ours became `sleep.Mutex`. A watchdog names the goroutines. A sync is charged at the seal that follows it, and inside Pebble only the write-ahead log fails.
- **Our first guess at the first stall was wrong.** We blamed the time that a sync took. The cause was the error that our disk gave for a path outside it, on which the store halted.
- **58 runs of 60 once passed without running.** A flag had not reached the child process, which matched no test. The parent now wants the child's own line of success.
- **The checker was wrong more often than the cluster:** about alerts that follow their vessel or are folded, about the last second of old rules, and about halves that change their rules at different times.
- **With a bug put back, a run can take minutes.** After L-3 and a leap of an hour, history replays the gap for each request, so the leap is now 30 s. After L-4, replicas contest a commit at each round trip, and a run did not end in 200 s. Links of 10 ms did not help.

## What a run costs

We hoped for 5 s. These are seconds of one core, on a busy machine, as means over 60 runs of 20 faults:

| nodes, replicas, sectors | 3, 3, 1 | 3, 3, 2 | 4, 3, 2 | 5, 5, 1 | 5, 3, 4 |
| --- | --- | --- | --- | --- | --- |
| share of the seeds | 5 in 10 | 2 | 1 | 1 | 1 |
| seconds | 12 | 16 | 25 | 22 | 35 |

So 2,000 runs take about nine hours of one core. The profile is flat, and nearly all of it is the nodes' own: replays of old pictures 12%, signed polls of credentials 10%, beats in JSON 6%, exports 5%. The simulated disk and bus are 4%.
We dropped the calms after outages and divisions, four replays in five, half the consoles and the meters of cost. They were not timed apart, and new kinds of episode came with them: the two commonest shapes went from 13 and 19 s to 12 and 16.
The rest waits for cheaper beats and polls.

## What it found

About 320 runs were made while it was built, on code that kept changing. **The 2,000 runs that we want on one commit have not been made.**
On the code of 395d480e, 57 of 58 runs with fresh seeds passed. Seed 3299 broke nothing, but failed because the row of fresh exports had examined nothing. So did 70529: the checker asked the region in which a report lies, and not its site's home.
In 70619 it recomputed the old rules' last final with mail that came after their end. Both are mended.
**Seed 70632 is open.** Beside a witness, soon after an upgrade, one revision 0 was served as `stored`, without its sources. We guess that the node could not confirm its newest stretch, and went by the one before. We have not reproduced it.

Later, 1,093 seeds ran on several commits, each in the three `Drawn` tests. Nine failed: 70018, 70191, 70262, 70529, 70619, 70632, 70923, 71052 and 71073.

- **70923** is the checker's fault of 70619. Three finals still waited for mail as their rules ended. It failed 6 runs of 6 at 119a87bc, and none of 6 at 1400f011. With only that mend taken out again, it failed 2 of 2.
- **71052** is [H-62](bugs/H-62-denied-as-new-rules-catch-up.md). Ten more runs of the seed passed, so it was traced from its log.
- **71073** had 97.50% inside the 99% ellipse, where the oracle has 97.46%.

| bug | what it took |
| --- | --- |
| [S-60](bugs/S-60-quarantine-released-at-once.md): accepted reports were left out of finals | a quarantine and its release in one second |
| [H-61](bugs/H-61-empty-picture-after-a-failed-read.md): a stored picture came empty | failing reads after an upgrade; 2 of 26 runs of one seed, and none of 24 since |
| [H-60](bugs/H-60-denied-after-an-upgrade.md): shown seconds were denied | a request within 10 s of an upgrade |
| [L-40](bugs/L-40-old-seal-after-a-power-cut.md): a sound disk was called old | a power cut soon after damage |
| new rules' first pictures were served as stored, and a quarantined site's reports returned in revisions | upgrades, with the snapshot just written. Both are mended |
| trails had holes | almost any outage: 23 runs of 24, before trails listed `gaps` |

Five old bugs are put back by `make simulate-old-bugs`. Drawn faults and the checker catch L-3 and S-24, each at the sixth seed. The other three are caught by scripts, in seconds.
We had wanted all five drawn. With L-4, some 60 drawn runs gave no finding of a lost report, and the one that we saw meet it did not end. S-14 and S-35 need an outage of minutes, which is seldom drawn.

## The finals that lacked tracks (C34)

The cluster has no part in it: one sector with no network and no fault does the same. On `small+real`, seed 1, the finals lacked 30 of 14,978 tracks with no outage, and 17 to 29 with one of 8 to 35 s.
[T-90](bugs/T-90-finals-that-lacked-tracks.md) has the causes.
In simulation the row first counted a beacon whose only receiver had been quarantined, which was the checker's mistake.
