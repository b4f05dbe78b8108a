# Where stamps come from

**Outcome.** The node that appends a record stamps it, from its monotonic clock and an offset that a majority confirms. No wall clock's step can reach the log.

*The figures here are of [the first version](README.md#the-first-version). The decision still stands.*

A region's clock is the running maximum of its stamps. One stamp an hour ahead would make every report late for an
hour, on every replica, and it could not be taken back.

| option | why not |
| --- | --- |
| JetStream's stamp, and a leader with a bad clock steps down | the stamp is taken before anybody can look: at 100 records a second, some would be committed first |
| the lesser of JetStream's stamp and the sender's | one machine is both for a third of the records |
| the region caps each step of its clock | after a real outage it must leap, and it cannot tell the two apart |
| **the sender stamps from its monotonic clock, plus an offset that a majority confirms** | chosen |

We reasoned these out and built only the last. No stamp is read from a wall clock, so there is no window in which a step
can leak. It also lets a test step one node's clock on a shared machine, which JetStream's stamps would not, and a tick
timed by the same clock is sure to reach its cut.

- Clocks are read by question and answer, and answers slower than 0.4 s are dropped. One-way beats would have been free,
  but a process that wakes from a freeze reads old beats from all its peers, and they agree.
- A node with a bad clock stops answering but votes on: its clock can do no harm, and its vote is worth having.
- Once set, the clock leaps only if every voter that answers agrees.

`TestAClockThatStepsNeverReachesTheStamps` steps nodes by an hour each way, running and across a restart, while they
append and lead. No stamp lies more than a second outside the test's own span. A cluster of one node has no witness.
