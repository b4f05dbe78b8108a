# L-2340 A picture that had overtaken a waiting final came back `stored`, under another digest

**Found by** a storm of faults on real nodes, whose checker saw one version with two digests. Release 0.9.0 has it too.

**How it showed.** After an outage, a sector's finals waited for a neighbour's mail while its live pictures went on. A replica that had not been current when it cut those, or had restarted since,
gave them rounded and without their sources, even in a stream. On real nodes 4 of 4 did so, and none once the neighbour was back.

**Cause.** Such a picture is not in the replica's window, so history recomputes it. A replay hands out its records in order, and stopped at the one whose final still waited.
It called everything after that "not kept", which the node takes to mean that only the stored tracks are left, as after an upgrade.

**Fix.** A replay that meets the end of the log also looks among the cuts that have overtaken, as the replicas did. And a cut that the node has not reached is told apart from one that it cannot make again,
so that a replica which is catching up never falls back on the stored tracks. That second part closes a race which was only read from the code, and has no test of its own.

**Test.** `TestAPictureThatOvertookAWaitingFinalKeepsItsBytes`.

**Cost.** None in formats. Such a request now takes a replay, as any other past picture does.
