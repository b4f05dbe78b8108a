# A-25 Beside the full coast, one client's flood makes the pictures late

**This bug is open, and has no test:** it has been seen only under the full load.

**How it showed.** One secured node on six cores carried the full coast and its 400 consoles (4ad2467). The floods of `TestNoClientGrowsANodeByMoreThanTheAim`, and some others, then came in turn from two more cores.
The machine's other cores were overloaded throughout. This is one run, and no flood waited for the node to recover from the one before, so only the first row after the calm shows one flood alone.

| in turn | seconds | the node's peak, MiB | the worst delay of a picture, s |
| --- | --- | --- | --- |
| calm | 45 | 2,006 | 0.7 |
| a stranger's 2,500 connections, each with a head behind a request | 9 | 2,719 | 2.6 |
| a stranger's endless heads, pings and long heads | 27 | 3,231 | 4.7 |
| a viewer's bodies, streams and unread answers | 28 | 3,782 | 3.8 |
| a site's refused requests, and late scans of long text | 26 | 3,819 | 2.7 |
| a viewer's 20 new slow streams a second, of every revision in JSON | 26 | 3,964 | 5.7 |
| a viewer's 200 requests at a time for lists, views and searches | 25 | 4,547 | 16 |
| a viewer's 100 requests at a time for past pictures | 31 | 4,666 | 23 |
| calm | 20 | 4,475 | 27 |
| a site's accepted reports (`siege --attack memory`), and 15 s after | 65 | 4,995 | 47 |

The node had reached 5,557 MiB when the load ended, 25 s after the last flood, and its pictures were still late. **So the greatest growth was 3.5 GiB,** where the aim is 256 MiB.
None of the 39 million timely reports was refused, no version went back, and the node did not run out of files.

Three nodes of three cores each were late already without a flood, by up to 4.7 s, and had 3,013 MiB. The stranger's and the viewer's floods took them to 6,576 MiB and 51 s, and 0.26% of the timely reports were refused.

**Cause.** It is not traced to the end. In heap profiles the growth is not what the clients hold, which [is bounded](A-22-token-holders-memory.md), but the work of a node that has fallen behind:
reports that wait for their steps grew from 260 MB to 1,060, and history's waiting records and tracks to over 300. With the collector's room, the process was about 1.6 times its live heap.
The floods probably take the cores that were to spare, with handshakes and requests that wait in no queue. The node is then as in [P-2](P-2-repeats.md) and [P-5](P-5-deadlines-need-cores.md).

**What was tried.** Nothing yet. Each flood should be run alone, on a quiet machine, with a profile of the processor.

**What to do.** Revoke the token of a client that floods, and keep strangers from the nodes with a firewall. Nodes without replicas (`--gateway-nodes`) can take the clients in their place, but that was not measured.
