# A-25 Beside the full coast, one client's flood makes the pictures late

**This bug is open in part:** a viewer's streams take whatever is to spare, and its requests for past pictures take memory.

**How it showed.** One secured node on six cores carried the full coast and its 400 consoles (4ad2467). A stranger's, a viewer's and a site's floods then came in turn, with no pause, on a busy machine.
Pictures became 47 s late, and the node grew from 2,006 to 5,557 MiB. No timely report was refused, and no version went back.
The growth is not what the clients hold, which [is bounded](A-22-token-holders-memory.md). It is the waiting reports and history of a node that has fallen behind, as in [P-5](P-5-deadlines-need-cores.md).

**Cause.** Go has no priorities, so a client gets a part of the cores for each goroutine that it keeps busy. Each flood was profiled alone, and most took whatever was to spare.
A stranger's pings were the worst: on a small node they had two thirds of the processor's time, all in the standard library, where no limit saw them. Handshakes and requests without a token had no bound either.
A viewer's requests were limited by their number, though one for `/metrics` or a wide search costs as much as hundreds of others.

**Fix.** That work is charged to budgets of processor time, and beyond them its client waits (`node/effort.go`, `share/budget.go`). A budget is a sixteenth of the cores, and at least what 400 consoles need.

- HTTP/2 frames that carry little are always charged, to their connection's holder or to all strangers together. A reader's window frames are free (`throttle/chatter.go`).
- The rest is charged only for 30 s after a step has been late for want of cores: handshakes, requests that no token allows, and each holder's polls, streams and other reads. A read pays for the time of its lists and searches.
- A replay waits for its holder's budget between records, even after its request has ended.
- A stream pays for each write, and skips pictures while its holder is overdrawn. That holds only for a holder with over 1,000 streams, or while steps are over a second late, since 400 honest consoles that read JSON take 2.5 cores.
- Smaller budgets spare honest use. A holder has one at each route, and a connection has one for a console's polls and one for a monitor's requests. A site gets its handshake back.

Each flood then ran for 10 s beside the full coast, on six cores of a busy machine, once. The age is that of the newest picture as a poller saw it, so it is over 1 s when none is late.

| in turn | cores in use | the greatest age, s | the node, MiB |
| --- | --- | --- | --- |
| calm | 4.2 | 2.0 | 2,762 |
| a stranger's pings, on ever new connections | 4.4 | 1.9 | 2,745 |
| a stranger's heads behind a request | 4.4 | 1.6 | 2,764 |
| a stranger's 200 requests at a time | 4.3 | 1.6 | 2,765 |
| a viewer's 200 at a time for lists and metrics | 4.9 | 2.1 | 2,993 |
| the same for searches | 4.4 | 1.8 | 3,025 |
| 100 at a time for past views | 4.7 | 2.0 | 3,122 |
| 100 at a time for whole past pictures | 5.5 | 3.5 | 3,528 |
| 200 at a time for the newest view, straight after that | 5.7 | 4.0 | 3,800 |
| a stranger's long heads | 5.3 | 2.3 | 3,808 |
| a viewer's 20 new slow streams a second, of every revision in JSON | 5.5 | 3.0 | 3,929 |
| a viewer's thousands of streams of JSON | 5.2 | 8.8 | 4,088 |

The program without the fix ran the first five floods later, when the machine was quieter and a calm node used 3.1 cores. Each then raised that to between 5.1 and 5.9, but only the pings made pictures late, to an age of 4.7 s.
With the fix, the node was still 10 s behind 25 s after the last flood.

That table is from before streams and replays gave way, and has not been made again. These floods were of a seventh or a fifth of the coast, on one core that the node shared with all its clients:

| for 24 to 45 s | the age before they gave way, s | and after |
| --- | --- | --- |
| 2,000 streams of JSON | 19, and rising | up to 6.6 in the first 10 s, and then 1.5 |
| 400 streams of every revision | 9, and rising | 3.4 to 5 |
| 100 at a time for whole past pictures | up to 2.2 | up to 1.8 |

In one more run of the 400 streams, beside other work on that core, the node fell 44 s behind, and had not caught up when the run ended.

**What remains, and what was tried.**

- Nothing is bounded until a step has been late, so a flood's first seconds still cost pictures.
- Up to 1,000 streams cannot be told from a coast's consoles. They give way only while a step is over a second late, which bounds the delay, but not to 2 s.
- Two replays keep their memory while they wait. The flood of past pictures grew those small nodes by 600 to 850 MiB, as it did before.
- What a node asks of another over the bus is not charged there, so a flood at a node without replicas is bounded only by that node's own lateness.
- At first requests that had waited went on together, `/metrics` was not timed, and the fixed charges were under half as large. Pictures were then 21 s old by the seventh flood.

**What to do.** Revoke the token of a viewer that floods.

**Cost.** For 30 s after a step that lacked cores, a token that is over its budgets has its reads at that route answered one by one, each after up to 5 s. One that has stood in that line for 20 s gets 503.
In a crowd of over 1,000 new connections each then waits up to 0.5 s.

**Tests.** Those in `node/effort_test.go` and `throttle/chatter_test.go`, `TestAStreamSkipsPicturesWhileItsHolderIsOverdrawn` and `TestAReplayWaitsWhileItsHolderIsOverdrawn`.

**Attacked.** The first budgets held honest use back after every outage, since any late step put them in force. In simulated time, 400 consoles with one token waited over half a second for thousands of requests:
polls that another node passed on, a chosen vessel, names, and views that were opened again. A watch that loaded the page waited 11 s. What a checker had read before the outage was a debt of 5 s.
Now a step counts only if it was itself slow, or steps have been late for 5 s. Nothing is charged at other times, polls have their own budget, and each budget can save up 4 s.
That lets a flood of reads have half a core where it had a fifth, and a flood of polls one.
A stream that could afford one picture a second spent it on its first region each time, and sent none of the others. Its regions now take turns (`TestAStreamThatCanAffordOnePictureASecondStarvesNoRegion`).
With two nodes of three paused for 12 s under a small coast, 400 consoles of JSON were on time again 1 to 6 s later, and 1 to 4 s with the first budgets, in four runs of each.
All the tests of floods then passed on four cores (7a8cd47e), except E-9's, which is marked. The most that a client of `TestNoClientGrowsANodeByMoreThanTheAim` grew a node was 197 MiB.

## One lane for a holder's long writes
Budgets cannot tell 900 greedy streams from a coast's consoles. But the harm came from their number: whatever else wanted a core waited behind every stream.
Now a holder's long writes at a route begin one by one, each after a yield to whatever waits (`share/lane.go`). That needs no threshold, and refuses nothing.

One real node on two cores of a busy machine carried 12,000 vessels, and one token's streams of every revision in JSON for 25 s. One run each. A picture is late at an age of 3 s.

| streams | | another viewer's greatest age in each 5 s | a site's slowest answer | all streams, MB/s |
| --- | --- | --- | --- | --- |
| 990 | before | 3.7, 4.9, 4.3, 4.0, 4.6 s | 1.0 to 1.3 s | 1,280 |
| 990 | with the lane | 2.9, 2.0, 1.7, 1.7, 1.7 s | 1.3 s as they opened, later 0.3 s | 1,350 |
| 100 | before | up to 1.5 s | 0.3 s | 830 |
| 100 | with the lane | up to 1.7 s | 0.3 s | 840 |

**Test.** `TestOtherWorkDoesNotQueueBehindEachOfATokensStreams`. **Cost.** None was measured.

## Long writes wait for the steps
The lane still let 900 streams take the cores that a step wanted. Now a holder that sends over 100 MB a second sends nothing more while an urgent step runs or waits for its turn. That holds from a flood's first moment, and refuses nothing.

One node of two threads carried `fifty`, and one token's 900 streams of every revision in JSON. Each pair ran side by side, on a machine with three times as much work as cores, so a node had one to two cores.

| the writes wait | other consoles' median and worst, before | and after |
| --- | --- | --- |
| while a step runs | 2.1, 2.7 s | 1.7, 2.6 s |
| also while one waits for its turn | 1.6, 2.5 s | 1.1, 2.4 s |
| the same again | 1.3, 2.3 s | 0.9, 1.6 s |
| **the same, but a final step only after 180 ms** | not run beside it | 0.3, 1.2 s |

To wait for every final step took the median of 400 honest consoles of JSON from 405 ms to 666, since it runs while they are still being sent revision 0. With the last row's rule it was 459. Those were single runs, in turn.

A calm node's median was 0.35 s. So this helps, and does not show that no picture is late: that needs a quiet machine.
What is left is the drawing of every revision, which goes before the final step so that a late scan shows in 2 s. Final steps waited up to 0.5 s for it.
With 100 requests at a time for past revisions the worst picture took 1.1 s, and with 200 for the newest 1.7 s, before this change.

**Test.** `TestHundredsOfStreamsGiveWayBeforePicturesAreLate`. It had asked that 900 streams skip pictures whenever a step had lately been late. It now asks that they wait for a step and lose nothing.

**Replays are still open.** In `TestAViewersReplaysGrowANodeByNoMoreThanTheAim`, which is marked, past pictures of 12,000 vessels grew a node by 1,408 MiB.
With one replay at a time in place of two it was 1,164, so that was not kept. A replay is a second copy of the sector, and one honest request needs it.
