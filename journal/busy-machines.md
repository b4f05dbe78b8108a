# Tests on a small, busy machine

**Outcome.** Running the tests on a few busy cores found one real bug, three faults in tests, and one failure that we never explained. So a test waits for a condition, and never for a time.

*These runs were of [the first version](README.md#the-first-version), and some of the tests have gone with its mechanisms.*

`make test` passed on 24 cores at the first try. To find what depended on a quiet machine, we ran it pinned to two, six or eight
cores that other work was using, once with two busy loops beside it. Two of those runs failed, in five ways. No limit was changed.

| what failed | why | what changed |
| --- | --- | --- |
| a stream ended while one replica was slow to compute | **A real bug.** Drawing and writing JSON had been given one set of turns, one for each core. Stalled pictures came to hold them all, so a peer's picture could not be written either. With many cores the test ended before the turns ran out | JSON has turns of its own |
| a lone node accepted 2 reports of 12 | We take it that `kill` had returned before a peer had stopped: a process runs on until the thread that takes the signal gets a turn. It was seen once | the rig waits until the system shows the process as stopped |
| too little of the console was red | The count depended on how many regions were in view, and so on which dark vessel came first: 1,672 pixels with one region, against a limit of 2,000 | the test looks at the whole coast: 6,700. Our first try froze the node before the wider view had its pictures, and failed once for that |
| posts "failed" after a test had passed | the test's own end had cancelled them | those are not errors |
| the fault test's cluster was not ready in 90 s | **Not known.** The logs were gone. Of 502 plain starts, six at a time on two cores, the slowest took 6.1 s, so we suspect the test's proxies. Each new connection read the machine's whole list of sockets, and slow handshakes bring more connections. We could not make it happen again | connections share a read, which cut the proxies' work at start from 1.3 s to 0.4 s with 14,000 sockets; a failure now prints the logs |

**Ports.** Five places each drew a free port and let it go, and none knew of the others' draws. We saw no clash, but a port lies
idle whenever its node is down. Lock files would outlive a killed test, and ranges for each package would not keep two runs apart.
So whoever draws a TCP port holds the UDP port of that number, which the system takes back however the process ends.
