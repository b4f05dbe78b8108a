# A lasting overload: one replica runs only the live steps

**Outcome.** With three full replicas, revision 0, alerts and notes stay near the present for as long as the live steps alone fit a node. No second is left out, and the log has no new record.
Finals, trails and exports fall behind without limit. **With fewer replicas, or at about twice the capacity, pictures still do.**

## The problem

Finals could be [put off](bounded-backlog.md) for three minutes, and only 60 could wait, since history holds a megabyte for each second and a live memory for each stretch. Then the live steps waited too.
Finals are half of the steps' work, and every one is owed. So something must fall behind without limit, and it should be the finals.

## Options

Only the last was built.

| option | why not |
| --- | --- |
| Leave out four live steps in five | That was the hurry. The alerts must still read every second, so it [saved a fifth](bugs/P-3-shed-seconds.md) of the steps, and a tenth of a node |
| Refuse or thin the reports | A step costs by its labels, not its reports, and reports would be lost |
| Write what waits for the finals to disk | Four kinds of state, in the pure core and in history, and one more form of saved state |
| Each replica runs the live steps ahead, and again later for history | That is 1.5 times the work. A sector whose load fell back to 70% would never catch up |
| **One replica drops its finals and history** | chosen. The other two are a majority for history, and go on as before |

The replica is the last by name. It leaves its finals once 45 s of them wait, or when the sector is about to divide. It starts again from another's snapshot when that one has caught up.
Unlike resting, this never happens while a replica keeps up, and changes nothing that is computed. A test compares its live cuts with a whole sector's, on stormy logs.

**The price.** Meanwhile the picture rests on one machine, which nobody checks. If that restarts, it must repeat the live steps since the others' finals: 2 to 3.5 minutes in the simulation.

## The three minutes were there for a reason

A live step took all that it knew of the sites from its final. We put the finals off from second 35 of `wrong-bearing`, in which a radar goes wrong at second 50. This is revision 0 of seeds 1, 2 and 3:

| | disputed | doubled | error over the oracle's |
| --- | --- | --- | --- |
| timely finals | 0.10%, 0.05%, 0.10% | 0.10%, 0.00%, 0.14% | 0.82, 0.85, 0.82 |
| put off | **13.9%, 9.6%, 1.4%** | **1.08%**, 0.33%, 0.15% | **1.31**, 0.85, 0.82 |
| put off, and the live memory audits the sites itself | 0.10%, 0.05%, 0.11% | 0.10%, 0.00%, 0.12% | 0.82, 0.84, 0.82 |

It already did so in a sector's first seconds. With finals put off for five minutes, `borders`, `small+real` and `wrong-all` kept their consistency and missed no more vessels. Doubles on `borders` rose from 0.02% to 0.09%, and the error on `small+real` by 5%.

## On real nodes

Half the coast ran for 220 s on nodes of one core, where it needs 1.4. One run, on a busy machine:

| at the end | age of its picture | of its finals | peak MiB |
| --- | --- | --- | --- |
| the replica with only live steps | 1 to 3 s | | 1,630 |
| the other two | 105 s | 125 s | 2,690, and still rising slowly |

Consoles missed no second. The median picture took 1.16 s, and from the change on 25 seconds of 169 were late. The worst acknowledgement took 0.86 s, and no timely report was refused.
That node had only 0.15 of its core to spare, so on real nodes the limit is nearer 1.6 times the capacity than 2.

## Dividing with the finals put off

The halves' live steps needed the titles of the whole's last finals. In the simulation, at 1.4 times the capacity:

| | pictures after the fork | the new half has moved after |
| --- | --- | --- |
| they wait for those finals | on time after 57 to 59 s | |
| they go on, on every replica | on time after 7 s | not in 75 s, since the move needs those finals |
| one replica leaves its finals, and the others put theirs first | none for 15 s after the move | 44 s |
| **and that replica moves only once another is on time** | on time throughout | 55 s |

Without titles, both halves showed a vessel on the border under one id. The last live step of the whole now places each vessel. Those places can differ from the finals' titles, which a storm of the desk's tests found.
So a half that catches up first leaves the other its vessels. It hears no notices meanwhile, and can show a vessel that has crossed under a second id, flagged `border`, which no `was` lists later. A vessel can be missing for the second in which a half catches up.

## What the tests found

- **Late claims hid a vessel.** An overloaded sector's notices keep coming, ever later, and each renewed its title to a vessel that had long since crossed. Under the checker one had no track for 55 s. Claims that would have lapsed are now passed over.
- **An upgrade never ended.** The two upgraded nodes waited for history, and the only node with the old rules had left its finals. It now takes them up again.
- **It was moved too soon,** once another replica was within 2.5 s of it. A picture was then late in two runs of five. It now waits until one has its newest picture, and 50 runs passed.
- **The wrong replica left its finals.** After two outages on real nodes, the survivor did so while the others were 45 s behind it, and needed its snapshots.

Eight simulated clusters had one to three drawn faults in an overload of 150 s. With one sector, only the row on readiness failed. With two, one run also changed two ids without `was`, as it did with no replica leaving its finals.
