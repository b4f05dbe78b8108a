# E-22 A test of the gateway failed on busy cores

**How it showed.** `TestABacklogOnOneConnectionDoesNotBlockItself` failed once under the race detector: 5 of its 24 scans got 503. Beside six busy loops on one core it failed three times of three.

**Cause.** The test was wrong. It padded each scan with 400 KB of spaces, which the race detector makes slow to decode. A site's scans are decoded one at a time, so the last waited over a second,
and were rightly told that the node is overloaded. The connection's window, which the test is about, was never blocked.

**Fix.** The padding is an unknown binary field of the same size, which costs nothing to decode. All 24 scans must still be answered 200. That alone no longer caught a gateway that leaves bodies unread,
so each scan now pauses after its head until all have arrived. With that fault planted, the new test failed 10 times of 12, and the old one 6. Without it, it passed 30 times of 30 beside the busy loops.

**Cost.** None.

**Read again,** by somebody who did not write it. It is at least as strict: the scans are as many and as large, and each must still be answered 200. That they are binary makes no difference to the window.
With the same fault planted on one core, it failed 6 times of 6, and the old one never.
