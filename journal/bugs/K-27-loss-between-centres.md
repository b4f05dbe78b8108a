# K-27: A little packet loss between centres stopped the pictures (partly open)

**Found by** an independent test of scale, at c3c00e42.

**How it showed.** Three real nodes in network namespaces carried `fifty`, over round trips of 60 ms. The namespaces preferred Reno, since this kernel lets none prefer CUBIC, with which it was first seen.

| program | loss | pictures missed | timely reports refused |
| --- | --- | --- | --- |
| 20d1e383 | none for 30 s, then 0.1% for 30 s | 880 of 2,400: all from 7 s into the loss | 39% |
| the fix | the same, and then 1% for 30 s | 0 of 3,600; the worst took 659 ms | 0 |

That is one run each. The full coast was not tried.

**Cause.** All logs share one TCP connection to each peer. A congestion control that takes loss for congestion holds it below the rate of the reports.

**Fix.** A node asks for BBR on the sockets that it opens (`host/congestion_linux.go`). The bus opens its own, and keeps the machine's choice. A kernel without BBR does too.

**Test.** `TestBothEndsOfANodesConnectionUseBBRWhateverTheMachinePrefers`.

**Cost.** None measured. BBR can take more than its share of a link that others use with CUBIC.

**Still open** on a kernel without BBR. `TestALossyLinkCarriesTheFullCoastsLogWithoutBBR` showed that with sockets that keep Reno.
It sends the full coast's 8 MiB a second for 10 s, through a tunnel with a round trip of 60 ms and 0.1% loss. We also shared that traffic among several connections, in one run each:

| connections | frames that took over 2 s |
| --- | --- |
| one, with BBR | none |
| one, with Reno | 94% |
| 4; 8; 16, with Reno | 59%; 16%; none |

So a fix needs at least 16 connections to each peer, and a new protocol that puts their frames in order again. The bus would still have its own. That was not built.

**What is open** fails `TestALongLinkThatLosesOnePacketInAHundredCarriesTheLogWithoutBBR`, which is marked.
