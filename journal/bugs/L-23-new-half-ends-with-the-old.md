# L-23 If one half of a divided sector loses every disk, the other half's history is set aside (open)

**How it showed.** Six nodes held the two halves, three each. The old half's three lost their disks, and the others had none of the history from before the division, as after the retention has passed.
After `admit` the coast was one sector again, and exports answered 200 without the new half's reports, though its nodes had lost nothing. Its files are kept in `given-up-history`.

**Cause.** The old half begins from the coast file, undivided. Its replicas then say that their log has passed the division without making it, and every node takes that back ([L-17](L-17-division-given-up.md)).

**Tried.** A sector that its nodes know to have divided began with a restart record, which keeps its divisions. That passed a test of one replica, and not this case: the emptied nodes never learned of the division.
It was taken out again. What is left to try is to found no sector while its heir's log is known to have records, until the nodes that hold that have told of the division.

**Test.** `TestTheNewHalfOutlivesTheLossOfEveryDiskOfTheOld`, which is marked.
