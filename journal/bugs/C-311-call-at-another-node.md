# C-311 A console missed a call that only other nodes could give

**Found by** an independent test of the clients, in a browser.

**How it showed.** The console's node was parted from one sector. Five other nodes listed a MAYDAY there, and for 60 s the console neither showed nor sounded it.

**Cause.** It left a node only for giving no alerts at all. An answer with `missing_sectors` replaced the whole list. So an unacknowledged emergency also vanished, and fell silent, when its sector went down.

**Fix.** `AlertPoll` asks one more node each second while its own gives less than all, keeps those that add a sector, and joins their lists. Moving alone would not do: across a partition no node has everything.
An alert does not name its sector. So it is dropped only by an answer that lacks no more sectors than one that listed it. An unacknowledged emergency stays, and sounds, until then.

**Test.** `console/tests/sectors.spec.ts`. It takes a sector's alerts out of real answers to stand for a partition, and kills a sector's node.

**Cost.** While a sector is down, each console asks for alerts twice a second. A held emergency cannot be acknowledged: trying silences it at that desk, and a viewer can only mute it. One that was cleared in the very second in which another sector failed is held until that sector is back.

**Limit.** Across a partition, the other lists come from one node, and say what they lack. The notices of stopped sectors and of nodes that are down are that node's word too, even while another gives the picture.
