# L-2341 A burst that fills the link between two centres stops the log for longer than it lasts

**Partly fixed.** At 760 kbit/s it now fares about as release 0.9.0 does. At 680 it may still be worse.

**Found by** real nodes in 2 + 1, led from the north, with the link between the centres held to one rate. Scans of 3 reports come eight times a second, then of 110 for 35 s, then of 3 again.
A scan is tried for 8 s. The lead went to and fro, and nothing was saved in the 25 to 40 s after the burst. No acknowledged report was lost.

**Causes.** There are two, and either is enough.

- The full link's queue was taken for [a leap of the round trip](P-990-a-leap-of-delay-refuses-reports.md), so 64 connections were opened over it.
- The northern nodes resigned in turn, since each said that it could spare the other, though they share the link. Each new leader sent its backlog again.

**Fix.** A leap opens no stripes while the window has under 32 packets. The full link's mostly had 4 to 6 when its writer first waited, and a leap's had 49 or more. Loss does not tell them apart: often nothing had been sent again yet.
And in two centres, a leader whose entry has waited for two patiences while beats still come is allowed 16 s. It keeps that allowance for 16 s, since beats are soon held up too.

The machine was busy, and runs vary much.

| % of scans saved from the burst on, a run each | 760 kbit/s | 680 kbit/s |
| --- | --- | --- |
| 0.9.0 | 29, 29, 50, 55, 57, 73, 94, 97, 100, 100, 100 | 12, 15, 20, 22, 43, 44, 100 |
| before the fix | 4, 5, 9, 18 | 3, 7 |
| no resignations | 16, 18 | 21 |
| no stripes for a leap | 38, 100 | |
| neither | 63, 67, 88 | |
| the longer allowance alone | 5, 7, 50 | |
| that, and no stripes for a leap | 20, 100, 100 | |
| the fix, but a thin window still holds the writer back | 27, 40, 43, 59 | 19, 19, 34 |
| the same with 64 packets, while the cores were full | 2, 15, 39, 90, 94 | 0, 3, 8 |
| the fix, with 64 packets | 40, 41, 50, 98 | |
| **the fix** | 26, 60, 100, 100, 100, 100, 100 | 11, 16, 43, 61 |

Real packets under BBR, with a leap from 38 to 300 ms, chose the number. Frames were late if they took over 2 s. The whole coast's leap was not run again.

| % of frames late, a run each | 300 KB a second | 5,600 KB a second |
| --- | --- | --- |
| no stripes | 19 | 61 |
| stripes for any window | 0 | 0 |
| from 64 packets | 23, 40, 44, 46 | 0, 0, 0, 0 |
| **from 32 packets** | 0, 0, 0 | 0, 0, 33 (striped, at 512 packets) |

**What failed.** [An allowance that lasts only while the members are heard](../attempts/longer-allowance-while-heard.patch): on a full link beats are late, so the leader resigned all the same.

**Cost.** A leader whose own link to the other centre carries beats but no records is replaced after 16 s, not 2. A log too small for a window of 32 packets gets no stripes after a leap, as in 0.9.0.

**Left.** Stripes still opened in each of the six runs that saved under 100%, and in none of the other five. A window can exceed 32 packets on a full link too. No test shows this.
To remember that the path to a peer was lately thin was not tried. In 0.9.0 too, saving sometimes stays stopped for 25 s after the burst.

**Tests.** `TestALeaderStaysWhileTheLinkBetweenTheCentresIsOnlyFull`, `TestALeaderWhoseOwnLinkToTheOtherCentreIsFullIsStillReplaced`, `TestOnlyTheLogIsStripedForAPathThatHasOutgrownItsWindow` and `TestAThinWindowIsLeftToBBRUntilItsLinkIsStriped`.
