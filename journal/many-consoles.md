# Thousands of consoles on one token

**Outcome.** A stream that is being read has a seat, outside its token's memory. A token has 3,000 seats on a node, and its next stream gets 429.

## The problem

One credential may hold 96 MiB of a node, which is about 1,200 consoles. Beyond that each newcomer closed a working stream, whose console came straight back.
At 4f62cb78, 4,000 consoles on three nodes missed 25 and 34% of their pictures, with no fault and no warning.

## The options

| option | result |
| --- | --- |
| Raise `holder_bytes` to 384 MiB | None missed. But any one client could then hoard 384 MiB with requests that it never reads, where the aim is 256, and the cliff only moves |
| Refuse every request beyond the share | Not built. One stalled hoard would shut out a whole watch |
| **Count the streams that are read apart** | A stream is seated once its client has taken some bytes. Its unread answers are still charged, so a stalled one is still the first to go |

A seated stream's claim is often of no bytes. The account passes over those, or one overdraft would close every stream and free nothing.
The cost: a client that does read 3,000 streams can take about 240 MB more than its 96 MiB.

## On real nodes

`small`, three nodes, 4,000 consoles on one token for 30 s, and one node killed half way.

| machine | pictures missed, of 120,000 | worst | reconnections | a survivor's cores; MiB |
| --- | --- | --- | --- | --- |
| load average 25, of 32 cores | 0 | 300 ms | 1,335: the dead node's | 0.5; 706 |
| load average 50, on fixed cores | 26,177 | missed | 2,978 | 1.1; 687 |

In the second, the load's own sites ran 5 s behind, so it says little of the nodes. In that setting 41420ded's storm of reconnections used up the load's open files, and gave no figure.
The floods of `TestNoClientGrowsANodeByMoreThanTheAim` still pass.

## What is left

For 30 s after a step has lacked cores, a token with over 1,000 streams gets only a share of the processor, and its consoles skip pictures.

## When the pictures are late

A reader leaves a stream after 1.5 s of silence, since a dead machine sends no reset. When the replicas were late every stream was silent, and consoles changed node [47,000 times in 50 s](where-the-time-goes.md), each time with a handshake on a node that was short of cores.
A stream now says twice a second that the pictures are late (`watch/late.go`), and both clients stay.

| choice | why |
| --- | --- |
| only once **every** replica has said, 1.1 s or more after the last second, that it has no newer one | a replica that this node cannot hear may be serving the others. With a majority as the rule, a console would stay on the wrong side of a broken link. The price is that consoles still move while a replica is dead and the others are late |
| not while the node itself has a picture to draw or fetch | another node may be quicker at that |
| asked for in `Accept` | a frame of no length would break a reader that does not expect it. An earlier node refuses an unknown query parameter, and a browser may send no other header to it, so either would have stopped consoles in a rolling upgrade |
| the replicas' heartbeats wake the streams | a timer for each stream costs 0.01 of a core when all is well |

After 8 s without any version a sector still counts as out of reach, and its streams end.

`fifty+hulls` on three nodes with one crowded core each, a0219bc3 and the new program side by side on the same cores, once. Pictures took 1.1 to 1.2 s, and up to 4.3 s. In 75 s, 400 consoles changed node **4,408 times before, and 1,762 after.** We did not find which rule left those.
In `make/outages` they still do so 56,000 times, since most nodes are dead for 70 s of it.
