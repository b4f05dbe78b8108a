# Two data centres

**Outcome.** A witness is an ordinary voter on which no sector runs. Without one, a log in two centres saves a record only once both have it, and `admit --take-over` lets either go on.
[docs/centres.md](../docs/centres.md) is the guide.

## The problem

With two nodes in one centre and one in the other, the larger was a majority by itself. Losing it stopped the service, `admit` needed a second node to be started, and one run at c3c00e42 lost 190 acknowledged reports.
The only remedy was a third full node, with its cores and a month of history.

## A witness

Only the kept options were built.

| option | why not |
| --- | --- |
| it votes, and stores no records | with one full replica down, an acknowledged report would be on one disk |
| it never leads | it may be the only running node with the newest records |
| a role of each replica, not of the node | every move and division would have to choose roles. It is the way to halve the work of many sectors, which is not measured |
| **an ordinary member, on a node that runs no sector** (kept) | consensus is unchanged, and it answers requests as a gateway already does |

So the work was in what counts replicas above the log. With two full ones, "most" means both, which is right in some places and wrong in others.

| count | of whom | why |
| --- | --- | --- |
| to list a stretch, to trim, to call an emptied node ready early, to take a division back | most full replicas | history must be on two disks. So with one down the log grows, and `status` says so |
| to stand a replica down for its digests | most full replicas | one against one decides nothing, and to stop both would end the picture |
| to begin new rules | most members, the witness too | otherwise a node that is upgraded beside a dead one never serves |
| to put finals off, to keep a stream open, to set a stray stretch aside | half of the full replicas | one is all that there may be |

## Two centres alone

| option | result |
| --- | --- |
| as many voters in each centre | Every majority spans both, with no new rule. Kept where each has two nodes. With two nodes and one, it would leave one idle, and any loss would need a command |
| the leader also waits for a copy in each centre | Kept for uneven rosters, which also arise whenever a disk is replaced. It reuses the count of copies that follows an `admit`. Followers learn of it by the next beat, so up to 0.1 s later |
| the larger centre goes on unaided | Then the smaller could never know that it has everything, or that the larger has stopped |

Only an entry of the leader's own term counts as being in both. Otherwise, of two logs in the surviving centre, the one that lacks it could be the better by Raft's order. We found that by reasoning, and no test shows it.

Nothing can stop an administrator from taking over on both sides of a broken link. `status` says so when they meet.

## In the simulation

The centres are 50 ms apart. Each is cut off, and loses power, under the checker. No promise was broken. Each row is one run of
`go test ./internal/trial/bubble -v -run LossOfEachCentre`; work takes no time there.

| nodes | worst picture | timely reports refused |
| --- | --- | --- |
| 1 + 1, and a witness | 0.79 s | none |
| 2 + 2, and a witness; two sectors | 0.73 s | none |
| 2 + 1 | 0.31 s, apart from the waits for a takeover and their aftermath | only in those |
| 2 + 2 | 0.20 s, likewise | only in those |

Six more seeds, which include 1 + 1 and 3 + 3 with four sectors, broke none either. Nor did 167 drawn faults beside a witness, in eight runs.

With one full replica down for an hour (`-run TheLogIsKept -args -absence 1h`), every report was accepted, and the replica was ready 2.4 s after its return. That is one vessel: the full coast must first copy tens of gigabytes.
Each simulated minute cost twice what it did in an absence of 8, on a busier machine. The likely cause is that the survivor reads every unlisted seal four times a second. We did not profile it, and an absence of days is untried.

## On real processes

`fifty`, at 24,000 reports a second, under `coastpic check`. The nodes were in network namespaces 40 to 60 ms apart, and shared four cores of a busy machine with their load. Each was one run, and every row of the checker was kept.

**Two nodes and a witness.** Each of the three lost power for 20 s.

| | cores, before any fault | MiB, then | ready after its return |
| --- | --- | --- | --- |
| the full nodes | 0.69, 0.61 | 828, 710 | 9 s, 21 s |
| the witness, which also took its share of the sites and consoles | 0.25 | 131 | 5 s |

The worst picture took 1.74 s, and no timely report was refused. With one node down, the log grew by 5.65 GB an hour, which makes about 28 GB for the full coast.
75 s of history were listed on one replica's word, to be recomputed later.

**Two nodes and one.** The larger centre was lost, and after its return the smaller. `admit --take-over` came 5 s after each loss, and took 2.0 and 2.1 s.
Pictures were missing or late for 8 s each time. No acknowledged report was lost, and each centre had its replicas back 8 s after its return. The median picture took 324 ms, against 318 with a witness.

## Wrong guesses

- That the Raft majority was all that a takeover had to change. A node also needs most of the cluster's nodes for the time, so after a takeover it counts only its own centre's.
- That leaving witnesses out of the replicas would do everywhere. Four of the counts above would have stalled, and the Prometheus alert for a sector with no spare would have fired for ever.
- That a returning replica would leap to the other's snapshot. Nothing is listed while it is away, and it took no lone replica's word. After 3 simulated minutes it was ready in 2 s, which misled us: after 8 it computed them all, and was not ready when the test gave up. It now copies a tail of over two minutes, and is ready in 1.6 s.
- That a whole log is all that a takeover needs. A centre that had been back for 5 s was told that it had everything, while 5 of 7 stretches were only in the other. Each node now says how far its history is whole, and the command refuses if that ends before the log begins.

## Why the log beside a witness has no bound

While one full replica is down, only two disks run, and an acknowledged report must outlast the loss of either. So the witness must hold every report until the replica returns.

| option | why not |
| --- | --- |
| Trim when the disk is nearly full | Acknowledged reports would be on one disk, and nobody would have agreed to that |
| The witness stores the closed stretches | Reports take half the bytes there, but tracks and snapshots take most of that back. It grows all the same |

So a full disk stops the sector, and loses nothing (`TestADiskThatFillsBesideAWitnessStopsTheSectorAndLosesNothing`). `status` now says in how many hours, and on which node.
The survivor reads its unlisted seals a second less often for each ten minutes of them, down to once in 15 s. We did not measure that.

## The port onto 41420ded

The figures above are of 86153a0a, a tree that never reached main. Two later rules had to learn of witnesses:

- An upgrade waited until most replicas had room for history. Beside a dead replica that never came, so half now suffice.
- Restored and empty nodes found no cluster together. So a witness is restored too, with `restore --witness`, which leaves the history out.

## A reboot while a centre is lost

A rebooted replica waits for every member, since its disk may be an old image. With one of three lost, that stops the sector (K-29).

| option | |
| --- | --- |
| five replicas, 2 + 2 + 1 | works without anybody's word, and needs five nodes |
| a counter in a TPM, or a cloud's disk generation | not on every machine, and not built |
| **`disk_never_restored`, for each node** (kept) | the store then takes a reboot for a kill. Consensus is unchanged |

A disk with fewer writes than its seal, or fewer commits than a peer remembers, is still known to be old.
We first excused a reboot only where a seal named another boot. Seals are not synced, and the simulation's first power cut tore both.

## On real nodes, after the port

`fifty`, in network namespaces 40 to 60 ms apart, on a machine with three runnable threads for each core. Each is one run, and its export had every acknowledged report once.

| nodes | faults | pictures | acknowledged reports |
| --- | --- | --- | --- |
| 1 + 1 and a witness, with `disk_never_restored` | each centre lost or cut off for 15 s; then the witness rebooted while one was lost | none missed; the worst took 1.86 s | 4,495,670 |
| 2 + 1 | the larger lost, and later the smaller; a takeover 3 s after each, which took 1.9 and 2.7 s | late or missing for 6 s and 5 s | 3,070,161 |

The witness took 0.10 of a core and 132 MiB, beside 0.54 and 760 for a full node. A cluster with one was also restored from a backup.
`status` had warned that no node can restart while a centre with half of the nodes is lost. Since a majority of one log is enough for the time, that is no longer so, and the warning is gone.
