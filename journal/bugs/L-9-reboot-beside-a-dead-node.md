# L-9 With one of five dead, no rebooted node ever rejoined

**How it showed.** A rebooted node waited for the dead one. After a second reboot the cluster stopped, and `drain` hung.

**Cause.** A doubted replica needs an answer from every member.

**Fix.** If the others have a leader and a sound majority, the replica asks to be removed, keeps its copy until that is committed, and joins as a new member (`consensus/leave.go`).
A leader alone was not enough: with seed 4811 the simulation had a replica leave on the word of one that had lost its majority, and the log stalled.

**Cost.** Such a node copies its logs again, and counts as a lost disk meanwhile. Beats have a new field.

**Three replicas still stop.** With one dead and one rebooted, the two cannot tell a sound disk from an image that lacks what the dead one helped to commit. So they wait.
`status` warns of it while a node is down, `/readyz` names `admit` and its risk, and the guides say so.

**Test.** `TestFiveReplicasSurviveOneDeadMachineAndRebootsInTurn`, `TestADeadNodeCanBeDrainedWhileARebootedOneWaitsForIt` and `TestRebootedReplicasOfFiveRejoinBesideADeadOne`.
The simulation counts a replica that is leaving among the bad disks. `TestAnAdmitAfterARebootBesideADeadMachineLosesNothing` checks the warning and the message.

**Attacked.** `make operations` struck five replicas with three kinds of `admit`, an old disk, a frozen peer and a dead node, from seed 32. Every acknowledged report was kept.
