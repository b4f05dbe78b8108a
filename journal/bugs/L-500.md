# L-500 Two disks that a peer knew to be old went on without `admit`

**Found by** a tester who attacked the fix of [K-4](K-4-two-bad-disks.md).

**How it showed.** With n3 cut off, n1 and n2 acknowledged a report. Both were rebooted on images that n3 knew to be old, and both logged that.
The three became ready unaided, and the report was lost, in 3 runs of 3.

**Cause.** A replica counted another as old only if that one said so, which it cannot until a peer's answer reaches it.
So the first to be told counted one old disk, took its floor, copied n3's log, and made a majority with n3.

**Fix.** While a closed replica asks, beats carry what is remembered of every replica. An old replica compares that, and its own memory, with the beats of the other closed ones.
It needs every member's answer anyway, so it has the evidence before it takes a floor. Open replicas are not compared: under load, a beat is often just older than a peer's memory.

**Not chosen.** To count a doubted replica's answer only once all have answered it. One cut link between two others would then hold up a replica with a single bad disk in the cluster.

**Test.** `TestMostDisksThatAPeerKnowsToBeOldDoNotGoOn`. Without the fix, the simulation's check of votes fails.
On real nodes the log now stops and asks for `admit`, in 3 runs of 3. On new seeds, 829 simulated storms with 27,092 bad disks all recover.

**Cost.** About 40 bytes per replica in a log's beat, only while a replica is closed. Earlier releases ignore an answer without a question.
They give their memory only of replicas that are asking them, so the race can remain until the remembering node is upgraded.
