# Sites on thin links: differences, and parts that take turns

**Outcome.** While its link is slow, the agent rounds its reports and sends them as differences: 5 to 9 bytes a report on the wire, where it was 47. If that is still too much, small parts take turns.

**The problem.** A radar of 430 targets needed 167 kbit/s. On 64 kbit/s, 16% of its reports counted, and on 19.2 none.

## What it reaches

Real TCP (CUBIC) and TLS between namespaces, through a link that queues 1 s and drops the rest. One agent on each link, with 430 targets, from 20 to 110 s after its start.
Each figure is one agent. The picture is revision 0, sampled every 2 s.

| round trip; kbit/s; loss | accepted at a353c7cc | now | oldest report in the picture now, s |
| --- | --- | --- | --- |
| 0.6 s; 64; 2% | 16% | 100, 100% | 2 |
| 0.02 s; 64 | 9% | 100% | 2 |
| 0.6 s; 19.2 | 0% | 60%, thinned | 4 |
| 0.6 s; 19.2; 2% | 0% | 48 to 53% on four links, thinned | 5 to 7 |
| 0.6 s; 9.6 | 0% | **0%** | |
| 0.6 s; 1,000; 2% | 100% | 100% | 2 |
| 4 s; 256; 1% | 79% | 100% | 5 |
| 8 s; 1,000; 1% | 56% | 97% | 9 |
| 4 s; no cap; 3%, with 200 targets | 83 to 100% on eight links, mean 94 | 87 to 99%, mean 96 | |

Without loss, 19.2 kbit/s had all 430 targets in every sample. With 2%, one or two samples of 45 lacked up to 19 of them as sources.
At 9.6 kbit/s the first TLS handshake takes over 4 s, the client's probes then add theirs, and the link never clears. The first design reached 22% there, with a patience of 16 round trips on every long link, which cost wide ones their quick failover.

## No stream of our own

The plan was one long request, with verdicts flowing back. But failing over, storms and every limit on a site are built on one request for each scan, and HTTP/2 already gives one long connection.
So a scan names its bases: bodies that the same node has answered, by hash. A break needs no protocol, since a node that lacks one says 412. The price is a base that is one round trip old, and about 250 bytes a request.

Reports are rounded *before* the spool, and the differences are exact. So a repeat is a `duplicate` in any form. Rounding at the time of sending would have made it a `conflict`. For that reason a recording is never rounded.
The covariance is rounded as its Cholesky factor. By arithmetic, rounded correlations would have made an ellipse of 10 by 200 m, at 45°, 24 m wide.

The first design (86153a0a) gave a part one base, and so kept each label in one part by its hash. Each change in the number of parts then sent every label whole. With up to 16 bases, parts can be cut anywhere, in the order of their vessels' waiting.
It also listed the other fields of a report in JSON, and would have dropped `fix_ms`. They now go in the report's ordinary binary form.

## What it costs a node

`BenchmarkUnpacking`, for a scan of 430: zstd 56 µs, differences 320 µs, and 880 µs with no base. That is 0.6 µs a report more, so only a slow link uses them.
A node's stall looks like a slow link. The first prompt answer ends the rounding, where the first design kept it for a minute.

## The window

Parts that miss their turn wait in the client's window, and go whenever there is room. So thinning never holds back what the link could have carried. What matters is to keep the queue in the client and not on the link.
The window is the greatest rate of the last 64 answers, times a round trip and 0.5 s.

| tried | what happened |
| --- | --- |
| pacing every slow link from its start | a wide link of 4 s with 3% loss fell from 97% to 50% in the simulation. Now only links under 1.8 s are paced |
| the same, ended by a prompt answer | a wide link that wanders from 1 to 8 s fell to 71%. Now pacing begins only if TLS's 3 kB took 0.25 s longer than a probe, or an answer took 10 s |
| the first scans beside the first probe | the probe waited behind them, the link passed for a long one, and 19 kbit/s gave 0%. They now wait for it |
| a queue of 1 s, with no spacing | 57% at 19.2 kbit/s, but bursts overflowed the link, and our probes' handshakes prolonged each silence: gaps of up to 20 s. Spaced parts, 0.5 s and more patience ended that |
| one probe to see whether the link has grown longer | a lost packet made it 2 s, which ended the pacing, and the site went dark for 22 s. A slow probe is now repeated |
| pacing until 30 s of calm | at 1.5 s with 5% loss, a lost packet began it on a wide link: 86 and 94%, where a353c7cc had 100. A large part with a prompt answer now ends it: 100% on five links |
| parts of 60 reports | a third of the link went on requests' heads. A part may now have 120 |

The simulated link of `trial/links` showed neither of the two gaps. Only real TCP did.
A good link that turns thin is paced only once an answer has taken 10 s, and its exact scans must drain first: up to a minute in the simulation.

## What it costs the picture

Offline, seed 31, 120 s, revision 0, with **every** site's reports exact → rounded → rounded, thinned to a third and 2 s later. No run had a gross error, or under 99.9% inside.

| | ANEES | area over the oracle's | missed, % |
| --- | --- | --- | --- |
| `echo` | 0.343 → 0.309 → 0.290 | 1.21 → 1.24 → 2.19 | 0 |
| `few` | 0.258 → 0.243 → 0.192 | 1.98 → 2.13 → 5.22 | 0 |
| `wrong-frozen` | 0.338 → 0.328 → 0.301 | 1.19 → 1.23 → 2.27 | 0.01 → 0.01 → 0.04 |

A thinned site's clutter lasts longer, since its silence says less: in `few`, false tracks rose from 5.5% to 13%.

## Late fixes

A fix is sent once, so it cannot be thinned, and a part of 1,000 took longer than its 10 s: its vessels were never shown. Fixes are now fitted too, and a part that comes late under a new time is halved.
A table of 3,000 was shown whole after 66 s on a short link of 19.2 kbit/s, and after 166 and 175 s at 600 ms, where nearly all came late once. 5,000 took 54 s on 64 kbit/s with 2% loss.
On a link that live reports keep thinned, fixes that miss their first turn wait in the spool.

## Tracks that may be coasting

Rounding hid that a site only predicts a track ([T-970](bugs/T-970-rounding-hid-a-sinking.md)). Now a report without `seen_ms` goes exact once its label has had no plain sign of an echo for 4 s (`compact.Coasting`).

| option | why not |
| --- | --- |
| the sender fills in `seen_ms` | That is believed. A steady ship that leaves a radar which rounds its speeds looks the same, and would be hidden |
| the rounded ellipse grows by a step whenever the exact one grows | The same ship would then seem to coast |
| finer steps | Every report pays, and a growth of 0.05% a second needs six more bits |

With rounding laid over the tracker's tests of coasting and hanging, eight failed. With the rule one does: its `seen_ms` is 6 s after the sinking, where the test allows 5, since the change from rounded to exact looks like one more echo.
For that reason labels are followed on a good link too. A link that is slow by fits would otherwise give an echo at each change.

**The cost** is 47 bytes in place of 9 for those reports. These shares are of 90 s of seed 3, by site, for `small`, `bay+makes`, `bay+real`, `few`, `foreign-few` and `foreign-trackers`.

| site | exact |
| --- | --- |
| most radars and cameras | 0 to 3% |
| radars that coast long, or round their speeds | 4 to 19% |
| a receiver that reckons its fixes on, and gives no `seen_ms`. The agent does not reckon | up to 62% |

Exact reports now take turns too, in parts that fit the window. The table at the top was not measured again.
