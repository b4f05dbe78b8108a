# A leader is judged by whether it saves

**Problem.** Raft keeps a leader while a majority answer its heartbeats. A wrong MTU, or one broken link between uneven centres, left a leader that saved nothing for as long as the fault lasted ([L-1001, L-1004](bugs/L-1001-L-1004-a-leader-that-saved-nothing.md)).

Only the last option was built.

| option | why not |
| --- | --- |
| hand over by the nodes' flaws | a leader with a wrong MTU hears no beats, and its order to take over waits behind the records |
| followers stand when their records are not confirmed | one follower with a bad link would unseat a sound leader |
| resign whenever nothing is saved | while the south of 2 + 1 is down, the north would elect every few seconds, and each term adds an entry that cannot be trimmed |
| **resign if a follower says that the rest could save, or too few are heard to know** | kept |

A follower says so if it and the members that it hears, less the leader and any whose disk syncs nothing, pass the roster's test of "saved". A follower of 0.9.0 never does, so during an upgrade only the second half applies.

The leader allows 2 s without saving, and 6 s for one entry, which is for a link that is only too thin. Both grow with the followers' patience, so slow links get longer.
If every link is thin, each leader fails in turn. So each resignation doubles that node's allowance, up to eight times, until a minute has passed without one.

**What we got wrong.** A node that had resigned was first handed no lead for a minute. When another link then broke, the lead stayed with a node that starved a replica. It now counts as having a broken link itself.

| | before | after |
| --- | --- | --- |
| real nodes, 2 + 1, the leader's link to the south broken for 100 s | 0 of 170 timely reports saved | 173 of 173, from the fifth second on |
| real nodes, large packets dropped at the leader | nothing saved for 100 s, in 6 strikes of 9 | went on in 4 of 4 |
| the simulation, 200 seeds of four faults in each of five layouts | stalls in every layout | no stall |

A link between two centres may be full for every leader, so [one that still carries beats earns a longer allowance](bugs/L-2341-a-full-link-between-the-centres.md).
