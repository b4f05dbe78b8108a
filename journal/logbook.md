# The logbook: who did what

**Outcome.** Sign-ins, refusals, exports and changes are records in the credentials' replicated log, which keeps its last 250,000. An entry is durable before
its answer goes out. Each credential has a ration of entries, and what is beyond it is counted. We say "logbook" because "audit" already means the checking of sites, and "trail" a vessel's past.

## The problem
Only each node's standard error said who had changed a credential or exported evidence. It died with the node, nothing could query it, and refusals were not in it.

## Where it lives
| option | why not |
| --- | --- |
| a file on each node, gathered for a query | a lost disk loses its part, and the culprit chooses the node |
| acts in a sector's log | a sign-in belongs to no sector, and any console can read acts |
| a replicated log of its own | a new log needs all its first replicas before it takes records. In a rolling upgrade the first node would wait for it, and the administrator for that node |
| **the credentials' log** (kept) | a starting node reads past every entry |

Only the last was built. It also gave that log the trim that it lacked, so one mechanism bounds both.

With 268,000 entries, on one node of an overloaded machine, the store took 94 MB, a query 1.4 s, and a start 1.6 s in place of 0.5 s.
We reckon on 4,000 records a day for 400 people, so about two months are kept. A year's worth would add some 6 s to each restart, which we thought worse than saving a query each day.

## Before or after the change?
Entering a request before it is carried out would miss nothing. But then no operator could acknowledge an alert while the credentials' log has no majority, though their sector has one.
So the entry is written between the change and its answer, and the answer waits for at most a second. The price: a node that dies in that gap leaves a change that was never answered and has no entry.
If it was an act, the sector's log still names its author.

## Floods
The first plan summarised only refusals. But a log of fixed length can be erased by filling it, and a console's token may ask for 10,000 exports a second: 25 s would have been enough.
So every credential has a ration for each kind, which refills by one a minute. In the test, 30,000 refusals in ten minutes make about 30 entries whose counts add up exactly, and another holder's one refusal keeps its own entry.
A flood of strangers at all three nodes would take two months to turn the logbook over.

Strangers share one ration, since addresses are cheap. So under a flood only the first address of each minute is kept. Counts that have not yet been entered are lost if the node is killed ([H-730](bugs/H-730-waiting-entries-are-dropped.md)).
An administrator can issue credentials to get more rations, and so can erase the logbook. Only a copy outside the cluster guards against that.

## Later: an index, and a trim by days
The trim by length went when the logbook got a log of its own, and a read still scanned every record. Parsing alone takes 7.5 µs a record, so the 6 s of a request ran out
at about 800,000 records: 200 days, at the 4,000 a day above.

| option | why not |
| --- | --- |
| bring back the trim at 250,000 records | two months is no audit trail, and a flood would again push entries out |
| a summary of each 500 records | `older` counts all that a question selects, and a busy person is in every block |
| an index on disk | one more file that can be stale, torn or of another lineage |
| **40 bytes an entry in memory** (kept) | 64 MB after 400 such days, and 12 s to fill at a start, in the background |

With 1.6 million entries a search takes 22 ms, and reads only the records of its page (`BenchmarkSearch`, one run on a busy machine, with the log in memory).

The trim asks no clock. It keeps the last 400 days *on which something was logged*, so a leap of the clocks costs one day. It has no setting that could be mistyped,
and keeps more if any node's history does. All nodes must answer for that, or nothing is trimmed.
