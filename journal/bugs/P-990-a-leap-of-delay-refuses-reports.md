# P-990 A leap of delay refused timely reports

**Found by** a fault test of the coast in three centres, whose round trip leaps from 40 to 300 ms just after a spell of 1% loss.

**How it showed.** 23% of timely reports were refused.

**Cause.** BBR sizes its window by the least round trip of the last 10 s, so the window shrank as the path grew. The log had one connection, and only loss without BBR opened more.

**Fix.** The log's link is striped, with BBR or without, once its writer waits and the round trip has more than doubled, or is too long for one socket. On a path of 150 ms or more each stripe follows its socket's buffer: 64 of 24 KB carry only 5.9 MB a second at 300 ms, and the log needs 5.6. Other lanes are as before, and so is [a window of under 32 packets](L-2341-a-full-link-between-the-centres.md).

| one run each | timely reports refused |
| --- | --- |
| BBR, stripes of 24 KB | none; 5.6% while other programs took a third of the cores |
| BBR, stripes that follow their buffers | none |
| a build that asks for CUBIC, either way | 5.7% |
| a fifth of the coast on links of 24 Mbit/s with 500 ms of queue, filled by a follower's backlog | none, and no late picture, as before. The link was striped, needlessly |

**Tests.** `TestTheLogsLinkIsStripedAfterALeapOfDelayThoughNothingIsLost`, `TestOnlyTheLogIsStripedForAPathThatHasOutgrownItsWindow` and `TestAStripeIsGivenMoreOnlyOnceItsSocketsBufferHasGrown`.

**Cost.** One system call for each chunk under BBR, and 64 connections for each such link.

**Still open without BBR.** The loss leaves each of the 64 stripes a window of about 14 packets, which takes 10 s to grow. More connections would change the protocol. A leap without loss before it is untried there.
