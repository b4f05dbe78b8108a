**Superseded** by [sectors](../sectors.md). The last commit with this mechanism is 901194a.

# Who computes which picture

Both questions were run on the machine of [speed-results.md](../speed-results.md), once for each row. Trust the large differences only.

## Revision 0: every replica, or one

The design had every replica compute it, so that a failure would cost nothing. But that is the same burst on every node at the same moment. A cut is
computed on demand from data that every replica holds, so the others can stand by at no cost: a node asks the region's leader first, and its own replica after 200 ms.

| | | picture p99 | latest picture | acknowledgement p99 | cores, busiest node |
| --- | --- | --- | --- | --- | --- |
| JSON both ways | every replica (`7c1e452`) | 478 ms | 536 ms | 117 ms | 2.26 |
| | **the leader** (`4ce6b0e`) | 329 ms | 350 ms | 93 ms | 2.03 |
| a freeze and a kill | every replica | 566 ms | 699 ms | 1,509 ms | 2.11 |
| | **the leader** | 444 ms | 651 ms | 1,507 ms | 1.78 |

We expected the leader to lose under failure, and with JSON, where the other nodes must fetch and decode the whole picture. It won both.

The price: only the leader's history records the digests of revision 0, so on the other replicas an old revision 0 is recomputed unchecked. Finals are still
computed, compared and recorded by all. And a leader that is slow but not silent costs its regions 200 ms.

## Revisions: when cut, or when read

With every link 6 to 8 s late, each second has about eight revisions. Ten consoles read all of the strait's. Both rows were built on `8fd6b53`.

| | pictures missed, of 16,400 | picture p99 | revision p99 | cores | peak memory |
| --- | --- | --- | --- | --- | --- |
| when cut (the change is `3fc5b3f`) | 2,675 | missed | 5,960 ms | all 4 | 5.8 GiB |
| **when read** | 0 | 345 ms | 2,132 ms | 2.9 | 2.1 GiB |

The eager version is a plain one, with no bound on its queue. A better one would fail more gracefully, but would still need more cores than there are.

Revisions are still computed only when read, but now by [one replica each](speed-bursts.md).
