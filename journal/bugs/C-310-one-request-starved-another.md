# C-310 A failing replay kept every alert from the console

**Found by** an independent test of the clients, in a browser, on two sectors.

**How it showed.** With one sector down and a round trip of 0.6 s, an operator replayed the outage. A MAYDAY in the healthy sector was neither shown nor sounded for 90 s. The healthy half of the replay was not drawn.

**Cause.** All requests shared one node. Any that failed moved the console on, and aborted all the others. A replay, a stream or a write for a dead sector fails at every node, and so did that without end.

**Fix.** That mechanism is gone. A stream, a replay and a write each go round the nodes by themselves. The link moves to a node that has served, or away from one that cannot list the nodes. A read that is still waiting is then also put to the new node, so a frozen node is still left quickly. A replay asks for each sector apart.

Two more of the kind went with it:
- A stream was dropped every 4 s for one missing region. It now stays, and a second stream seeks what it lacks, at once if `Missing-Regions` names it.
- A stream had 1.5 s for its first picture, so none came over a longer round trip. It now has four round trips more.

**Rejected.** A longer pause in the replay would only have raised the round trip at which alerts starve. A partial 200 from `/v1/view/TIME` would tell older readers that the rest was never shown.

**Test.** `console/tests/sectors.spec.ts`.

**Cost.** A replay makes a request for each sector in view. A write to a node that freezes waits its 4 s, and an export from one waits until it is cancelled or has taken ten minutes.
