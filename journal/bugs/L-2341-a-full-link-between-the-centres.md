# L-2341 A burst that fills the link between two centres stops the log for longer than it lasts

**Open.** Release 0.9.0 fares better.

**Found by** real nodes in 2 + 1, led from the north, with the link between the centres held to one rate. Scans of 3 reports come eight times a second, then of 110 for 35 s, then of 3 again.
A scan is tried for 8 s. The machine was busy, and runs vary much.

| scans saved from the burst on, a run each | 680 kbit/s | 760 kbit/s | changes of leader |
| --- | --- | --- | --- |
| 0.9.0 | 55%, 88% | 100%, 72% | one, in four runs |
| this release | 7%, 3% | 40%, 13% | five or more in each |
| with no resignations | 21% | 23%, 31% | none |
| with the stripes of 0.9.0 | | 1%, 40% | four or more |
| [with 16 s for a leader that hears enough members](../attempts/longer-allowance-while-heard.patch) | 1%, 24% | 15%, 41% | three or more in three runs of four |

In all four runs of this release, nothing was saved in the 25 to 40 s after the burst. No acknowledged report was lost.

**Cause.** Only a part is known. The northern nodes hand the lead to and fro, since each says that it could spare the other, though they share the link. Each new leader sends its backlog again.
But the log also stalls with no resignations. Then the nodes open more connections, as they take the full link's queue for a longer round trip, and the southern recorder is recalled and fetches history.
Neither the resignations nor the stripes explain it alone. To leave out both was not tried.

**What failed.** The longer allowance passes the test below. On a full link, though, beats wait behind the records, so the leader seems to hear too few, and resigns all the same.

**Test.** `TestALeaderStaysWhileTheLinkBetweenTheCentresIsOnlyFull` shows the needless elections, and not the rest.
