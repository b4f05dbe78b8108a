# Sites on thin links: differences, and parts that take turns

**Outcome.** While answers are slow, the agent rounds its reports and sends them as differences: 9 bytes a report on the wire, where it was 47. If that is still too much, small parts take turns.

**The problem.** A radar of 430 targets needed 167 kbit/s. On 64 kbit/s, 7% of its reports counted at c3c00e42.

## No stream of our own
The plan was one long request, with verdicts flowing back. But failing over, storms and every limit on a site are built on one request for each scan, and HTTP/2 already gives one long connection.
So a scan names its base: a body that the same node has answered, by hash. A break needs no protocol, since a node that lacks the base says 412. The price is a base that is one round trip old, and about 300 bytes a request.

Reports are rounded *before* the spool, and the differences are exact. So a repeat is a `duplicate` in any form. Rounding at the time of sending would have made it a `conflict`.
The covariance is rounded as its Cholesky factor. By arithmetic, rounded correlations would have made an ellipse of 10 by 200 m, at 45°, 24 m wide.

## The window
Real TCP (CUBIC) and TLS, through a link that queues 1 s and drops the rest. One radar of 430 targets on each link. Each cell is one agent's share of reports accepted in 60 s. The first three rows count from 20 s after the start, and the rest from 50 s.

| each row adds | 64 kbit/s, 600 ms, 2% loss | 9.6 kbit/s, the same; no loss | 4 s; 8 s, with no cap |
| --- | --- | --- | --- |
| a window of one round trip and 1.5 s | 43% | 0% | 76% |
| a first scan in small parts (d8712e1d) | 31, 58% | 0; 2% | 85; 7% |
| no probes in a slow link's usual silence; doubling with no queue (97f01c5b) | 100, 100% | 2; 4% | 100; 56% |
| measuring before the first scan, and **BBR** (f3584625) | 100, 100% | 0; 0% | 100; 22% |
| no BBR; parts spaced out (fab442f7) | 100, 100% | 2; 10% | 100; 97% |
| one handshake at a time | 100, 100% | 24; 19%, and then dark | –; 15% |
| a floor of 1,000 bytes a second, and growth only with no queue | 100, 100% | 23; 22% | –; 93% |

- **Our own probes filled the link.** After 0.5 s of silence the client made TLS connections to every node, which prolonged the silence. We had blamed the window.
- **BBR lost.** We had expected its pacing to suit a queue of one packet. We did not trace why.
- The sixth row divided by a window of zero, and the agent crashed.
- At 8 s, TCP's own slow start takes about a minute, and the results vary with how it goes.

In the last run, sampled every 7 s: on 64 kbit/s all 430 tracks were shown, none older than 3 s. On 9.6 kbit/s, 425 to 429 were, none older than 10 s. We did not trace the missing few; the boats lie at random, and some are close.
At a fifth of the rate a vessel has 22 bit/s. The guide's floor of 10 is reckoned from the 10 s that a track coasts, and was not measured.

## Links that are thin both ways
[Runs 163 and 166](promise-runs.md#the-agent-on-thin-links) had sites go dark behind a proxy that capped both directions. We found two causes.

**The answers.** A `late` report's refusal takes about 170 bytes, where the report took 9. So a few late scans filled the way back, and made those behind them late.
A site that compresses its scans now gets a long answer in gzip, if it accepts that. Other sites cost a node nothing more.

**The link's own delay.** One lone answer that met a stall raised it to 8 s. The window then kept every answer that slow, so it never fell. It was capped only where a connection took over 100 ms to make, which behind a proxy it does not.
These are shares in time, after 150 s on a simulated link of 600 ms with 430 targets, from one run each:

| | 20 kbit/s, calm | the same, after a stall of 8 s | 64 kbit/s, grown 4 s longer |
| --- | --- | --- | --- |
| before | 71% | **38%** | 100% |
| it decays under a full window (46c543b3) | 71% | 71% | **28%** |
| it is at most 5 s, unless no answer was quicker: chosen | 71% | 71% | 100% |

A stall can still leave a full link's reports about 6 s old, where they were 3. A link that grows from short to over 6.5 s was not tried.

## What it costs the picture
Offline, seed 31, revision 0, with **every** site's reports exact → rounded → rounded and thinned to a fifth. No run had a gross error, or under 99.9% inside.

| | ANEES | missed, % | false, % |
| --- | --- | --- | --- |
| `echo` | 0.336 → 0.324 → 0.331 | 0 | 0.36 → 0.34 → 0.60 |
| `few` | 0.266 → 0.257 → 0.223 | 0 | 1.6 → 1.6 → **6.6** |
| `loop-3-of-4` | 0.104 → 0.105 → 0.067 | 0.43 → 0.50 → 0.04 | |
| `lone-understated` | 0.126 → 0.152 → 0.135 | 0.23 → 0.23 → 0 | |
| `wrong-frozen` | 0.334 → 0.322 → 0.366 | 0 → 0 → 0.01 | |

A thinned site's clutter lasts longer, since its silence says less.

## Leaving a silent node
The patience that saved thin links cost wide ones: at 600 ms, a silent node made 18 s of reports late, where 18c5b366 lost none. Parts that had waited still went to that node, and an answered probe did not end the patience.
With both mended, a lossy 9.6 kbit/s link fell from 28% accepted to 1%. So a link that is being thinned keeps its patience.
Then five agents at 600 ms lost no second through a frozen node and three cuts, but **their oldest scan took 7.7 to 9.99 s,** against 3.2 at 18c5b366. Four at 9.6 kbit/s had 21 to 22% accepted, and showed 417 to 430 of 430 vessels.

## A backlog that set out in the wrong order
`TestASilentNodeCostsASiteOnALongWideLinkNoReport` failed 25 times in 200 under the race detector: the oldest scan of the backlog came too late.
Five parts were admitted together, each noting the bytes that were under way when it was admitted. They then took their spaced turns in the order of their goroutines.
If the first admitted went first, its answer spoke for 452 bytes and not 2,225, the window did not grow, and the backlog drained at 1,000 bytes a second on a wide link.
A part now notes the window when it takes its turn. With the test unchanged, 300 runs of 300 pass.
