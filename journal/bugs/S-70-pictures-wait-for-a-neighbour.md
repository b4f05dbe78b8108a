# S-70 After an outage, a sector's pictures waited for a neighbour that stayed down

**How it showed.** Two sectors on six simulated nodes were all killed for 25 s, and only the first sector's came back. It showed nothing for 26 s, counted from 5 s after its start.

**Cause.** A live step rested on the newest final, and versions went out in order. So every picture and alert waited behind a final that waited for mail.
After a gap in its own log, a sector cannot tell a neighbour that is about to start from one that is dead. To wait less would leave accepted reports out of the finals.

**Fix.** Live steps [overtake](../present-first.md) finals that can no longer be in time.

**Cost.** Meanwhile there are no revisions in between, and streams do not carry the late finals.

**Test.** `TestASectorThatStaysDownAfterAnOutageOfAllDelaysNoOthersPictures`, and `internal/sector/overtake_test.go`.
