# L-13 A node that was rebooted during an upgrade from 725d5d3 did not vote

**How it showed.** It said "it is catching up" until a second node had been upgraded, and meanwhile the cluster lost its majority.

**Cause.** The old program does not answer a request for a copy.

**Fix.** A replica whose requests go unanswered for 5 s leaves and joins anew, as in L-9. It asks for that by sending no id, which a leader of any version takes for a lost disk.
Beats carry a protocol number, and a node that waits names those with an older one. The guide says to upgrade first and reboot afterwards.

**Cost.** Such a node copies its logs again.

**Test.** `TestAReplicaThatIsGivenNoCopyJoinsAnew`, and by hand `TestARollingUpgradeKeepsEveryReport` with the old program.

**Attacked.** The simulation ran 822 storms with 165,018 faults while no request for a copy was answered. Nothing was lost.
One storm ended stalled, with two of three replicas counted as lost at once, and one of them already removed. That needs `admit`.

**Attacked.** That is a [lost majority](../../docs/promises.md#1-saved-means-durable): a replica that has left is not ready, and counts as lost until it is. `TestALostDiskBesideAReplicaThatHasLeftWaitsForAnAdmit` makes the case, and `admit` brings the log back.
In 2,900 more storms without copies, nothing was lost, and every log came back by itself once they were answered. Until then, as while every other node has the old program, 899 of the 900 that were given time stalled.
