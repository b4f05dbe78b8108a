**Superseded** by [scheduler](../scheduler.md). The last commit with this mechanism is 901194a.

# Bursts of work: revisions, JSON, and who gets a core

Two loads missed the limits on cores and acknowledgements: clients that use JSON both ways, and late links with readers of every revision.
We profiled a node for 20 s under each, on a machine that other work was using. In cores:

| at `de482cb` | binary clients | JSON both ways | late links, and revisions |
| --- | --- | --- | --- |
| all | 1.54 | 1.65 | 2.18 |
| fusion and sealing | 0.48 | not noted | 1.05 |
| NATS | 0.43 | 0.30 | 0.33 |
| history | 0.17 | not noted | 0.16 |
| collecting garbage | 0.10 | 0.15 | 0.27 |
| writing JSON, and sending it | | 0.21 | 0.28 |

The trials below are **one run each**, of about 23 s, on three idle virtual machines that differed by up to a quarter in speed. Compare only within a table.

## Each revision once

Every replica computed every revision of a wave. Now they take them in turn, by the second, and the others fetch the binary form.

**At first that gained nothing:** 2.30 cores before and after, on the busy machine. We had given the replica 200 ms, as for revision 0. But a wave waits for its final and then queues, so
we take it that patience ran out and each node did the others' share after all, just when it was busiest. We tried messages that say "at work" (`a5c1ac8`), and
kept what revision 0 had meanwhile been given, which needs none: a replica that has announced the version has 500 ms, and one that has not has 200.
So a replica that freezes in the middle of a wave costs that wave 500 ms.

We ran `coastpic check` once on that load (seed 2), freezing one node and later another for 4 s each. Every promise of safety was kept, and no second was skipped.
**The worst revision took 2.9 s,** against 2. A console on the frozen node waits 1.5 s before it moves, which may be all of that, but we did not trace it or run the older code.

## Who gets a core

With spare threads ([speed-stalls.md](../speed-stalls.md)), every picture under way took four of them, and several at once took all twelve again. Now parallel work
takes on helpers only while fewer are busy than there are cores. Cells are the acknowledgements' p99 in ms, and the busiest node's cores.

| at `3348068` | late links, and revisions | JSON both ways |
| --- | --- | --- |
| every picture takes four threads | 384, 3.01 (host busy) | 156, 2.34 (host busy) |
| **they share the cores** | 202, 2.51 | 113, 2.19 (host busy) |
| the same with 8 threads, not 12 | 230, 2.37 | 117, 1.98 |

A woken thread may still wait out another's slice of 3 ms, at each of a record's hops. Since Linux 6.12 a process can ask for shorter ones, without privilege.

| at `729206b`, on a slower machine | late links, and revisions | JSON both ways |
| --- | --- | --- |
| the kernel's slices | 276, 2.94 | 189, 2.64 |
| slices of 0.3 ms | 228, 2.81 | 123, 2.38 |
| **and half as many pictures at once** | 141, 2.72 | 124, 2.49 (host busy) |

We kept the halving for revisions and JSON, and not for revision 0.

By mistake we once ran two clusters on the same cores, since `bench` pins from core 0 whatever it was started under. There the late load left 50 to 72% of scans
unanswered without the shared bound, and at most 2.4% with it.

## JSON

A picture's JSON is written straight from its binary form, one track at a time and in pieces side by side, so no node decodes a whole picture. One exact
multiplication gives strconv's text for numbers of ordinary size: a report of 15 long numbers takes 706 ns, from 1,388, on a busy machine.
**Together they did not make revisions' JSON cheaper:** 0.25 core, from 0.22. A node used to have each revision decoded already, and now must read two in three from a peer anyway.

## Tried, and dropped

| | result |
| --- | --- |
| Reading the log's varints eight bytes at once | 991 and 1,024 ns a report, against 932 and 1,036 |
| Reading a source's first three fields at once, with borrowed strings | about a quarter off decoding, by our arithmetic 0.03 core: not worth `unsafe` |
| Letting only two large writes to consoles run at once | no gain, but tried only on the doubly loaded cores |

**Not tried:** having one replica write history and the others copy it. That could save 0.1 core, but one bad node would then spoil all three
copies, and a failure would make the survivors replay 30 s just when they carry everything.
