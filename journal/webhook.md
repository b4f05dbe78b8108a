# Alerts by webhook

**The problem.** No alert reached anyone who was not at a console. A pager is to have every call for help within 2 s, and lose none.

| question | choice | why |
| --- | --- | --- |
| Who posts? | `coastpic feed`, as a console | A pager that hangs cannot reach a node, and an unused webhook costs a node nothing |
| A queue of events, or each alert's state? | The state, and which events were taken | The cluster's history already has whatever the feed missed |
| One list and one poster? | One of each for every kind | The first version polled the whole list each second, and posted in one line. A call then waited for the poll, and for up to 5 s behind a collision that the pager was slow to take |
| `--bbox` | Blind water and calls without a position always pass | The first version went by the alert's position, which for those is a mast that may stand outside the box |

The first version also never forgot an alert that left the list unacknowledged, as the oldest of a flood do, and searched history for it every second.

**Measured** on `demo`, three nodes, a busy machine, with a pager on loopback. The time is from posting the call to the pager's taking it. All 95 came.

| | calls | median, s | worst, s |
| --- | --- | --- | --- |
| no fault | 40 | 0.71 | 1.17 |
| a node is killed | 20 | 0.59 | 2.95 |
| the feed is killed, and is down for 2.5 s | 5 | 1.24 | 2.58 |
| after its restart | 10 | 0.59 | 1.21 |
| the pager answers 500 for a minute | 20 | 36 | 56 |

The floor is the wait for the next second's step: 0.6 s on average. The feed took 0.02 core.
