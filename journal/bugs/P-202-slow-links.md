# P-202: Over slow links a node stayed unready for minutes, or for good (mended below 1 s)

**Found by** an independent test of the core, and by a full CI run.

**How it showed.** All nodes restart, with round trips of 600 ms. Now and then one says "log directory: it is catching up" for over 90 s. With a round trip of 1.1 s it always does.

## First cause: dials that cross (fixed)
Each pair of nodes dials both ways. If the two dials begin within half a round trip, each NATS server keeps its own connection and closes the other's as a duplicate.
Both dial again after 1 s plus up to 100 ms, which parts them only on a quick link. A replica that cannot hear the others' beats never opens.

| option | why not |
| --- | --- |
| Only one of each pair dials | a node that joined later is in nobody's configuration, and so must dial |
| A random pause before each dial | the server has no hook for it, and quick links would pay |
| **One of the pair lets the other in a round trip later** | chosen (`broker/stagger.go`). The handshake measures the round trip, and carries the caller's name |

We first suspected Raft's read index and the leaders' patience, and found nothing wrong in either.

**Test.** `TestNodesThatDialEachOtherAtOnceOverASlowLinkKeepARoute` failed 4 times of 4 without the fix, and passed 32 of 32 with it.
`TestOverSlowLinksLeadersLastAndANodeThatStartsLearnsTheTime` is unchanged. Its failure did not repeat in 144 runs before the fix, but the slowest took 47 s and 21 s, where the median was 12.5 s.
Of 125 runs after it, the slowest took 19 s. So that this is what CI met is likely, and not shown.

**Cost.** Half of the dials take one round trip more. That test's median rose to 13.0 s.

## Second cause: a far node blamed its own clock (fixed)
A starting node takes the earliest time that the others' answers allow, which is half a round trip behind. From 1 s on, its own right clock was then over 500 ms "ahead" for good.
It now allows for that half. To take a later time was rejected: a stamp that is ahead cuts a picture early.

**Test.** `TestOneNodeOnVerySlowLinksBecomesReady`, with proxies that make the round trip 1.1 s.

## Third cause: the bus gives a dial 1 s (open)
`DEFAULT_ROUTE_DIAL` is a constant of nats-server 2.15.3, and routes take no dialer. So no route is made over a round trip of 1 s or more. `TestNodesWhoseDialsTakeOverASecondBecomeReady` showed it with dials of 2 s. With dials of just 1 s the nodes were ready in 24 s.
The cures are a patched server, or a relay inside the node that carries all the bus's traffic. Neither was built.

**What is open** fails `TestPicturesAreOnTimeOverARoundTripOfASecond`, which is marked.
