# The machines that each load needs

## The question for separate machines
A replica takes about 2 cores for each 100,000 reports a second, and `fuse` about one for each 20,000 vessels of the ocean. So ten coasts need over 70 cores, and the ocean over 45, before their load is counted. One machine of 32 cannot run either.
Only more machines can say **what carries ten coasts and the ocean on today's transport, and whether every acknowledged report outlasts a real loss of power at that load.**

**Outcome. Eighteen machines of 8 cores carry neither in time,** so we have no measured size for them. The targets are six and three of 4 cores. No report that we could read back was lost.
No run here had its pictures scored.

## On one machine of 32 cores
`coastpic bench` on an AMD EPYC, three fresh seeds each, from empty disks. The fleet and the crowd ran at 71de0af9, and the ocean at 573913a2.

| load | nodes | picture p99, s | finals | cores a node | GiB a node |
| --- | --- | --- | --- | --- | --- |
| `fleet-large`, without the coast around it: 28,000 reports a second | three of 4 cores | 0.70, 0.74, 0.43 | on time | 1.0 to 1.7 | 1.1 to 1.5 |
| `crowd`: 190,000 | three of 8 | 2.4, 3.2, 4.0 | none within 15 s | 3.1 to 4.0 | 3.4 to 3.8 |
| `ocean`: 55,000 | three of 8 | 75 to 100% never came | none | all | 10 |

The crowd leaves half its cores idle, so the serial part of a step limits it. The ocean's third run shared its host, and collapsed: 98% of reports went unanswered.
An earlier three runs of the ocean sent nothing, because the load spent 30 s choosing 2,000 consoles' views. It now samples the vessels.
The ocean's feed then had 290,000 vessels, and those beyond a site's limit of 200,000 were refused by name. The scenario now keeps to the limit.

A fifth of the ocean's sites with 20,000 vessels, in `fuse`, had an ANEES of 0.34, with 99.87% inside and 0.18% missed.

## On 18 machines of 8 cores
d2e3d02e, with TLS, one run each. The load had four more such machines. Their network is a tunnel that uses their own cores, and their processors differ by up to a factor of two.

| run | picture p50 / p99 | finals not there in 15 s | timely reports refused | cores a node | GiB a node |
| --- | --- | --- | --- | --- | --- |
| ten coasts, default settings: 6 sectors | 1.2 / 12.7 s | 42% | none of 48 million | 2.9 to 5.6; 81 in all | 3.5 to 6.5 |
| ten coasts, 12 sectors, with the faults below | 5.4 s / 38% never came | 57% | 22% | 3.5 to 6.0 | 3.7 to 9.0 |
| the ocean, default settings: 19 sectors | 0.62 / 2.3 s | 24% | none of 2 million | 4.0 to 6.2; 94 in all | 3.3 to 5.5 |

- **The ocean costs more than ten coasts, for a twentieth of the reports.** Cost follows vessels, and not news.
- **The faults.** The strait's first leader was killed at 45 s for 6 s, and another of its replicas was frozen at 72 s for 8 s. All 18 machines lost power at 93 s, and started at 98 s.
  The worst pictures were 9 s late before any fault, since the strait shared its machines with another sector. Pictures and verdicts had not recovered when the load ended at 130 s. By then the load's own machines were 90% busy.
- **The tally.** In the first run, the 62.0 million acknowledged reports of 955 sites were there once and unchanged. In the second, those of 982 sites were there for the 25 s around the loss of power: 14.4 million by checksum, and 0.2 million by count alone.
  The other sites' sums are short. They lie beside r01 and r33, and beside r06, whose exports ran into our time limit, and we then repeated the wrong shares. So those sites are unchecked. The ocean's exports did not finish in 70 s.
- **History is slow after an overload.** Exports were refused for minutes while replicas caught up.
- **The planner took catching up for load.** After the load had ended it divided one sector, and moved all three replicas of another.
- 725d5d3 [carried ten coasts on twenty such machines](scale.md#ten-coasts-on-eight-cores) with 66 cores. These runs were not in turn with it, but today's code probably needs more.

We did not run 1,000 sites as 1,000 processes. A share of the load still simulates every vessel.
