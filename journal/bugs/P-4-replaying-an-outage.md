# P-4 Replaying an outage took up to half a minute for each second

**How it showed.** A revision 0 from within an outage took up to 30 s, or got a 503 from an idle cluster.

**Cause.** Those seconds were not among the stored tracks, so each was computed again from a checkpoint.

**Fix.** No console was shown them, so history now says at once that they were never published ([S-7](S-7-hurry.md)).

**Cost.** As S-7.

**Test.** `TestASecondThatAnOutagePassedOverIsCountedAndWasNeverPublished`. At first it looked for the count on one node, and failed when that node had taken a bookmark from beyond the outage. It now looks on all three.

**Attacked.** Two nodes of three were killed for over 22 s, so that one lived through the outage. Each node said within 10 ms that a second from the middle of it was never published, and again from history.
