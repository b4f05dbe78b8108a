# A scope missed calls and alerts

**Found by** scripted trials of access on the real programs. R-1002 came from a review of the code.

| id | how it showed | cause | fix |
| --- | --- | --- | --- |
| A-1007 | A ship's new call was listed as its old, acknowledged one | Each sector's alerts lost their words before they were folded | They are folded whole, and narrowed and counted afterwards |
| A-1004 | A MAYDAY without an MMSI never came | An alert without a remembered track was withheld for doubt | No doubt withholds a call. A flood's folded alert reaches every scope |
| A-1003 | A zone's alerts vanished as the ship left, and the pager got no end | An alert was judged by its last place alone | It is shown at the newest of its places that lies in the waters |
| R-1002 | Pieces lacked `part_of` | A binary search, in a list that remote tracks had left unsorted | A map |

**Tests.** `TestAScopeGetsANewCallAsANewAlert`, `TestACallWithoutAnMMSIReachesAScope`, `TestAFloodOfCallsReachesEveryScopeWithoutItsMast`, `TestAnAlertIsShownOnlyAsFarAsItsVesselsAre` and `TestAPieceFindsItsShipAmongRemoteTracks`.
The fourth had required that an alert vanish with its vessel. It now requires the place at which it was raised.

**Cost.** Each scoped poll folds the whole coast's outstanding calls. A hidden vessel's call that nothing ties to it gives away its place.
