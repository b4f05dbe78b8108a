# A-20 A stranger could still take gigabytes, with heads that never end and bodies that nobody reads

**How it showed.** After the fix of A-1, on a node of some 68 MiB:

| A stranger's connections | Peak before | After |
| --- | --- | --- |
| 2,048 over HTTP/1.1, each with an unfinished head of 13,000 short lines | 2,182 MiB | 294 MiB |
| 1,000, each with headers that are too long and a body of 1 MB | 1,320 MiB | 223 MiB |
| 1,000, each with a body of 1 MB in a request for the page, whose answer it does not read | 1,277 MiB | 263 MiB |

**Cause.** A head was charged only once it was whole. Over HTTP/2 the server takes in a body whether or not anybody will read it, and nothing charged that.

**Fix.** What a connection receives before its request begins is charged to its address, beyond 4 KiB, and all may have 6 MiB (`node/heads.go`).
A stranger's body is not read from the socket until a handler has its request, and is dropped once the answer begins.

**Cost.** None to an honest client.

**Test.** `TestHeadsThatNeverEndAreCutOff`, `TestNoBodyIsTakenForAHead`, `TestAStrangersBodyIsNotKeptWhileItsAnswerWaits` and `TestAStrangerCannotTakeANodesMemoryWithBodiesThatNoHandlerSees`.

**Attacked.** A head that came in the same TLS record as the request before it was not counted, and nor were the replies to pings, or a head over HTTP/2 that never ends. The account of A-22, which has replaced the 6 MiB, charges them all.

Heads were not charged at all over plain HTTP, which `up` serves. 1,500 that never ended grew a node by 880 MiB. They are now charged there too, and everywhere at 40 times their size, since 24 still left up to 300 MiB.
The node then grew by 138 and 206 MiB in two runs (`TestHeadsThatNeverEndAreCutOffWithoutTLS`).
