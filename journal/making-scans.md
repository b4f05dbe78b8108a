# From messages to scans

**Outcome.** The agent sends one scan for each whole second. A vessel is in it after each of its messages, and otherwise every 5 s, which lost no vessel for a quarter of the cost of every second.

*The figures here are of [the first version](README.md#the-first-version). The decision still stands.*

**The problem.** A sensor speaks of one target at a time, each at its own moment. A scan has one time,
and a report that is over 10 s old is late. The agent must choose what goes in a scan, and how often.

A scan for each fix's own time was ruled out unbuilt: a radar would cost a request and a sync for each
target. So every fix is reckoned to the next whole second, with its covariance grown to match. What was
left to decide is whether a vessel is reported again between its messages.

**What was tried.** The Danish recording (27 s, 1,391 vessels), fused offline, counting the last picture.
`go test ./internal/site -run Stay -v` prints these rows.

| a vessel is reported | shown | flagged coasting | reports | link |
| --- | --- | --- | --- | --- |
| at each message only | 1,348 | 176 | 3,059 | 44 kbit/s |
| the same, 2 s apart at least | 1,339 | 195 | 3,050 | 43 kbit/s |
| **at each message, 2 s apart, and otherwise every 5 s** | **1,391** | 0 | 6,536 | 90 kbit/s |
| every second | 1,391 | 0 | 25,616 | 349 kbit/s |

Repeating every 5 s loses nobody for a quarter of the cost of every second. It also brings a moored vessel
back within 5 s of an outage's end, not three minutes. The price is that the picture cannot flag a vessel
as coasting while the agent holds it; only its ellipse tells. These rows are of the fusion as it stood at
3ca908f. It then dropped a moving label after 21 s, and one that had come in two seconds running after
3 s, which is why reports are 2 s apart.

**Wrong guesses.**
- The first version held a moving vessel for 20 s: two of the standard's slowest intervals. Reporting
  every second then showed 1,338 vessels, fewer than reporting at each message. In this recording over
  50 vessels go longer than that without a message. It is now 60 s.
- An MMSI was going to be the label. In 27 s of real traffic one MMSI is already in two places, so
  a fix that its holder could not have reached gets a second label. That is the 1,391st vessel.

**Size.** A report is 292 bytes as JSON and 139 in binary. zstd made that only 88, since the low bits of
a computed double are noise. Keeping 12 bits of each entry, with the diagonal raised by 0.12% to cover
the rounding, gives 48.

**Replay.** Scans are a function of the recording and its start, never of the wall clock. Five agents
then send identical reports, the hardest case for a fusion that must not gain from an echo. On a running
cluster, 162,042 variances through five agents were each 1.000000000 times those through one.
