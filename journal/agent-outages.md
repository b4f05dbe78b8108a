# The site agent through an outage

**Outcome.** The agent keeps each scan as a file until it has its verdicts. After an outage it sends the newest first, and it gives a silent node 2 s. It was live again 1 to 5 s after its link was.

*The figures here are of [the first version](README.md#the-first-version). The spool still stands. The fixed 2 s [does not](long-links.md).*

**The problem.** A sensor's feed cannot wait, and after an outage an old scan is worth little beside a
new one. The agent must lose nothing that it has stored, and still be live again at once.

**One file for each scan.** It is written, synced and renamed, and removed when it has its verdicts. An
append-only log was the other choice, and was not built: scans leave out of order (newest first, then oldest
first), so it would need an index of holes, compaction, and repair of a torn tail. At one scan a second
the two syncs do not matter. The cost is a 4 kB block for each. Removal is not synced, because the
cluster makes a repeat harmless.

**When it is full** the oldest scans go. The picture needs the newest, and refusing those would keep a
site dark after its link was back.

**How long to wait for a node.** The fault test cuts all three links in silence, then mends one.

| an attempt lasts | from mending to the first live scan in the log |
| --- | --- |
| 2.5 patiences, 5 s (a0feeb2) | 14.0 s, one run |
| one patience, 2 s (88dc297) | 1.0 to 5.1 s, seven runs |

The first was meant to let the client try two or three nodes. But the client doubles its wait after each
silence, to spare an overloaded cluster, so after an outage a whole attempt went on one dead node. Worse,
it moved on only when its own wait ran out, never the caller's, so it could have stayed on that node for
good. It now moves on at either.

The fixed wait has a price. When the test machine stalled for ten seconds, each agent abandoned 18
attempts and sent them again. With five under way at most, that is 2.5 requests a second for a site, not 1.

**A pause is not an outage.** A stopped agent wakes to a socket full of old sentences. Those without a
time would be stamped as new, and put vessels where they had been. So a gap of 2.5 s in its own loop makes
the agent distrust arrival times for the next second.

**Can the test fail?** An agent altered to drop a scan after a failed attempt fails it. One altered to send
oldest first passed, at first: the test only asked that some newer scan be logged before the oldest, and
with four under way one always is. It now asks for an accepted scan first.
