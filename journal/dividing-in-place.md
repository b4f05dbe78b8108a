# A sector divides in place, and moves afterwards

**Outcome.** The new half's log is made on the sector's own nodes. Each replica copies its state at the fork, so verdicts wait for no step and no file. The ordinary move then takes a half away.
An overloaded sector can divide and refuses nothing, but its pictures are still late until the old nodes have worked off the steps from before the fork.

## The problem

The new half began on other nodes, from the last stretch of the whole. That exists only once the steps and the writer have reached the fork, which is what an overloaded sector cannot do.
18c5b366 refused to divide a sector that was behind. One that fell behind after agreeing still lost reports.

## The options

Only the last was built. The others are reasoned.

| option | why not |
| --- | --- |
| Retire the sector, and found two from a snapshot in each new log | A snapshot follows a final, so verdicts would again wait for fusion. Dropping the cache [changes 1.5% of ids](one-snapshot.md) among hulls. The releases' divided folders need the fork and the shared history in any case, so nothing could be deleted |
| The new nodes first join the whole's log, and leave it after the fork | Relief would come at the fork. But a log of six voters needs its own rules for centres, `admit` and the catalogue's majority, and a director that may die halfway. The new nodes would first have to run the load that is too much for one node |
| **Divide in place, and then move** | A node that held both halves already copied the state in memory. That is now the usual way |

It rests on one fact. A replica of the old half that starts again either replays the fork, and then leaves its copy again, or starts from the last stretch of the whole, as the new half then can too.
So neither half may move until that stretch is closed, and its writer does not give way to the steps meanwhile.

The refusal and its retries are gone. `lineage`, `Fork`, `log/abandon` and taking divisions back all stay, and the code is longer than before.

## On real processes

This section and the next two are of the first build, which is kept in 86153a0a.

`filling-strait`, filling from 25 to 55 s, on three nodes of one core, with three spare nodes that shared another. `divide` was asked for at 45 s, just before the sector fell behind, and made about 20 s later.
Each ran once for 120 s, and one of the three cores also had other work in both.

| | 18c5b366 | 38fddc98 |
| --- | --- | --- |
| timely reports refused, of 5,237,064 | **851,252** | 0 |
| the new half's first verdict | none in the remaining 55 s | at once |
| the slowest acknowledgement | never | 4.4 s |
| pictures after the fork | none of the new half | 18 to 23 s late |

The crowd alone was too much for one core, and the first replica moved only as the run ended.

In the simulation, a sector whose steps take 1.4 s a second divides after 70 s of that, into equal halves. No scan gets even a `retry`, and pictures are on time 44 s after the fork.

## Each half fused the other's vessels

We had not expected a division to add work. But each half kept all the tracks of the whole until they lapsed, and a broadcast lapses after minutes. On other nodes nobody had noticed. Now a half forgets what lies beyond its reach.
`fifty` on one node of one core, once each:

| | before the fork | the next 12 s | then | worst picture |
| --- | --- | --- | --- | --- |
| tracks lapse | 0.2 to 0.27 | 0.5 to 0.6 | 0.35 | 3,038 ms |
| they are forgotten | 0.25 | 0.3 at 10 s | 0.3 | 556 ms |

The figures are seconds of steps in each second, for both halves together.

## What the tests found

- **A copy from a replay can be of one half.** We let a replica leave its copy while it replayed. But it may replay the fork from a bookmark that was taken after it. The new half then had the old half's sites, and refused its own.
- **An outage that spans the fork.** Each half makes the whole's last cuts at its own first record. One published a second that the other called never published. Those cuts now go by the division's time.
- **An acknowledgement was lost** when the steps were a second behind the fork. The old half still listed the new half's alert, and alone got the act.
- **A picture came without its sources,** once in 40 runs with a fault at some stage of each division (seed 105, which passed twice when repeated). We found two causes that fit, and mended both. A replay could take the inherited stretch for lost, if that closed during its search; that has no test. And it stopped at a final that waited for mail.
- **Divided folders of 18c5b366 opened 45 to 80 s late.** After new rules, each half's next final waited 90 s for notices that the other's recovery had passed over.

After these fixes, 12 runs with faults amid divisions broke no promise. Nor did 22 with the planner, which acted in 11 of them.

    go test ./internal/trial/bubble -run 'AnyStage|PlannersWork' -args -seed 300 -division-runs 12

## Where to cut

The cut was the first seam between the regions, whatever the load. Any seam that runs right across the sector leaves two boxes, and each seam already had a name for its heir.
So the heir's id says where the cut is, and no stored format changes. The replica with the newest final weighs each seam by the local tracks that either half would fuse.
The first seam stands unless another spares the busier half a tenth of the work, since it lies in the widest gap between sites.

The sector could choose for itself, from its open reports. But the new half's log must exist before the act, and a recorder keeps no reports.

A row of regions from south to north has a wider margin in longitude than its parts. So `NestedWaters` lists such rows too, or a label could leave one without a move being told.

## The second build

- A recorder starts to compute when its sector agrees to divide, and so has a state to copy.
- A scan that is on its way at the fork got `retry` from the old half. The gateway now follows its site.
- `Heir` copies fields by hand. A test forks stormy logs at random seams, and holds each heir to a replay and to the whole's last two snapshots.
- In the simulation, a sector whose steps take 1.4 s a second was on time 5 to 7 s after the fork, in 6 runs, with no scan refused. It had been hurrying, so few steps were owed.
- **The first run on real nodes crashed two of three at the fork.** Admission had gained buffers, which the halves then shared. 80 simulated runs had not shown it. `TestTheHalvesCanRunAtOnce` now does.
- On real nodes, `fifty` with 2,500 vessels in its strait was late on three nodes of one core, of a busy machine. It divided, and the new half had left for three spare nodes 32 s after the fork.
  None of 5,925,477 timely reports was refused, and the slowest acknowledgement took 733 ms. The strait's half alone was still too much for one shared core, and 12% of all pictures were missed.

## The finals that the whole had put off

An overloaded sector overtakes its finals, and a fork ends that. Usually the old half's next final then waited for all the overtaken ones, and its live steps behind that.
But a tick that says *behind* could come in the half second before that final. The lanes then never changed, and the whole's finals kept the lowest rank, beside three other kinds of step.
They got a sixth of the node, so the whole's last stretch stayed open, and neither half could move. With a load of 1.4 that happened in one run of 25 to 60. With 1.8 it always did.

Now no step of either half begins until the whole's have all run. And finals for which the next step waits have that step's rank, and two under way, whatever made it wait.

| simulated | before | now |
| --- | --- | --- |
| a load of 1.8: the first replica moves after | 56 to 57 s, in 6 runs | 31 s, in 4 |
| a load of 1.4: pictures are on time after | 49 s, in 59 runs of 60 | 44 s, in 5 |
| a load of 1.6 for 160 s before the fork: likewise | not run | 169 s, in 3, with no scan refused |

So the "5 to 7 s" above went with the hurry. **A sector that has put off its finals pays for all of them at its fork.** To keep overtaking through a fork, the reserve would need titles for the new border.

## What is left

The old nodes must still run the steps from before the fork, and write that history, before either half can move.

A recorder is recalled when a division is agreed. If the newest bookmark is far behind, it gives up before its replay reaches the act, and is recalled again: about 30 times in the last row above.
That costs its node a recovery every 1.6 s, and no verdict or picture. To refuse to record while a division is agreed changed nothing. A recorder should instead leave its new half a state that only gives verdicts.
