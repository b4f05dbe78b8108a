# A pager waited for calls, or never got them

**Found by** scripted trials of the real feed against mock pagers, with links cut.

| id | how it showed | cause | fix | test |
| --- | --- | --- | --- | --- |
| E-1000 | a sector that the feed's node could not reach was never posted | `missing_sectors` was ignored | a second loop asks other nodes for those, and remembers which had them. While none has, the feed warns and sets a gauge | `TestAPagerHearsEverySectorThatAnyNodeReaches` |
| E-1008 | six calls to a pager that takes 3 s came over 16 s | each post waited for the last | up to 128 calls are posted at once | `TestCallsArePostedTogetherToASlowPager` |
| E-1102 | a MAYDAY waited over 45 s behind 300 other alerts | 429 was ignored, and each alert backed off alone | one pause for the whole URL, after which calls go first | `TestCallsGoFirstToAPagerThatTakesOnePostASecond` |

The other nodes are asked in a loop of their own, since a dead one would hold up the sectors that are in reach for 1.5 s.
Other kinds get only 4 posts at once, since a pager that answers one at a time would queue them before a call.

**Cost.** While a sector is down everywhere, each poll asks up to six more nodes. Different alerts' events may come out of order.
