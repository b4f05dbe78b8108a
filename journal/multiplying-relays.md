# Making a multiplying loop collapse

*The figures here are of [the first version](README.md#the-first-version). The decision still stands.*

**Problem.** The fault that matters most is a loop of relays that multiply each other's tracks. Earlier
measurements, not ours, put intersection of such inputs at ANEES 81 with 13% of truths in the 99% ellipse.
Our first loop, Y = Y_own + k Y_neighbour with k from 1 to 1.2, was nowhere near: its sites read 1.4 to 3.5.
A service could have passed on it while doing nothing.

**Why.** We had guessed that multiplying was enough. But the relay predicted its neighbour's track with
full process noise, which drains the velocity's information as fast as the loop adds it. And a guard
against endless echoes stopped a track one hop short of home, so a vessel seen by one site never echoed.

| relay, on `wrong-relay`, seed 1 | the loops' sites: ANEES in position | truths in the 99% ellipse |
| --- | --- | --- |
| full process noise, never comes home (commit 58b9053, where the loops' spells were staggered) | 1.4 to 3.5 | 89 to 96% |
| full process noise, comes home | 2.0 to 5.7 | 77 to 91% |
| 0.3% of the noise, comes home | 8 to 42 | 42 to 63% |
| **kept**: 0.1% of the noise, comes home | 11 to 67 | 41 to 59% |

The kept relay all but dead-reckons its neighbour's tracks. We chose the factor for its harm, not from
any real product. Coverage stays well above 13% in every row, so the harm is uneven, and a site's median
report is far less wrong than its mean. A milder loop may be harder to detect,
so `wrong-relay-mild` has k from 0.6 to 0.8: its sites read 1.0 to 1.5.

**A fault in the truth itself.** One loop read 55 to 64 where the others read 5, with twice their RMSE.
A merged track took the origin of its heavier input. In a loop the heavier input is always the echo, so an
origin circled for ever while the detections drew the track onto another vessel. Now each track carries by
how much its origin leads, and the origin changes when the lead is spent. That loop fell to 2.0. Without
this, pictures would have been blamed for errors that were only in the record of who fed them.
