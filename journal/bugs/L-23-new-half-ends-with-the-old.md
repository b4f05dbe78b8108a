# L-23 If one half of a divided sector lost every disk, the other half's history was set aside

**How it showed.** Six nodes held the two halves, three each. The old half's three lost their disks, and the others had none of the history from before the division, as after the retention has passed.
After `admit` the coast was one sector again, and exports answered 200 without the new half's reports, though its nodes had lost nothing.

**Cause.** The old half began from the coast file, undivided. Its replicas then said that their log had passed the division without making it, and every node took that back ([L-17](L-17-division-given-up.md)).

**Fix.** A node that has records of a new half, in its history or its log, says so four times a second, whether or not any of its replicas runs (`replica/heirs.go`). An `admit` takes seconds, so every node that is present is heard by then.

- A log that begins anew is founded with the divisions that its sector had made.
- A log that goes on from a copy which is older than such a division stops before it, and `/readyz` says why. The guide has the way out.

So a division is taken back only if all the new half's records were on nodes that were missing at the `admit`, and that is what an `admit` gives up. Five neighbouring faults were fixed with it.

- A new half that lost every disk waited for ever for the history of the whole, if that had expired. It now begins anew once every node is heard to have none.
- A sector whose last two minutes of history began with a loss on every node never started. It now starts from what is left. For those minutes, an old repeat may be called `late` and not `duplicate`.
- A backup left a division out if the old half had begun anew, so that a restore lost the new half.
- An emptied node guessed the record of a division from its oldest stretch, however long after the division that began. It now waits to be told.
- When a division was taken back, the logs of its new half's own divisions were still waited for.

**Cost.** A new message between nodes. After an `admit`, a log that is empty is founded 2 s later.
A new half that has only its log, and none of the history of the whole, serves nothing until every lost node has been started again.

**Tests.** `TestTheNewHalfOutlivesTheLossOfEveryDiskOfTheOld`, `TestTheOldHalfOutlivesTheLossOfEveryDiskOfTheNew`, `TestALogDoesNotPassADivisionThatItLacksWhileTheNewHalfHasHistory`, and the last three in `archive/forks_test.go`.
The first now makes sure that no node holds both halves, since otherwise nothing survives to be exported.
On six nodes, an old half was also put back to an image from before the division. It refused, the guide's way out kept every report of the new half, and so did a backup and a restore after that.

**A failed attempt.** At first only the founding was changed. The emptied nodes then did not always learn of the division, which was told only by replicas that were current.

**Attacked.** Only closed stretches counted. So a new half's first 15 s were given up, though a node that was present had them in its log. That log now counts too
(`TestANewHalfThatIsOnlyInItsLogOutlivesTheLossOfTheOld`). On four nodes, the old half was also left with only a disk from before the division. It refused, and exports failed with 503.
With the agreement in a stretch that the new half's node had copied, the division was made again, and every report of the new half was kept.
By reading, a node that is paused throughout an `admit` is a missing one. If all the new half's nodes are, their history goes to `given-up-history`.

**Attacked.** With a new half only in its log, every node was killed 1.5, 3.5, 5 and 7 s after the `admit`. On six nodes, the three of the new half were paused for 12 s, from 3.5 and 5 s after it. Both halves served each time, with every report of the new half.
