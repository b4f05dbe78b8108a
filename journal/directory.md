# One directory

**Outcome.** Credentials, sites, the coast's shape, zones, notes, merges and splits are one pure state machine on one log. Every node follows it, and every sector copies its acts.
Divisions, guests' standings and the list of nodes are not in it. [the page on the log](../internal/cluster/log/README.md#the-directory) describes it.

## The problem

Facts about the whole coast had five mechanisms, beside a working Raft. They had made 23 of our bugs.

| fact | how it spread, up to c1e47aeb |
| --- | --- |
| credentials | a log of their own, which every node polled four times a second |
| zones, notes, rulings | written to each sector in turn; every pair of sectors compared them every 2 s |
| sites | each replica sent all of its own to every node, each second |
| a new site's home and token | a note on the credentials' log |
| the shape | a note on the first sector's log |

So a note, a zone or a new site needed every sector to be up. An act lived only in the sectors' newest history, and was lost with that.
A node that restarted without the credentials' log refused every scan.

## What each step gained

Nine idle nodes on four cores of a busy machine, with 240 sites in three sectors. The programs ran in turn, three times each. A cell is the range of the runs' medians.
The first two columns also differ in work on history and the tracker. The last two differ only in the list of sites.

| | c1e47aeb | credentials, acts and shape in the directory | the sites too (a5fcbe8e) |
| --- | --- | --- | --- |
| cores of an idle node | 0.27 to 0.31 | 0.25 | 0.22 to 0.25 |
| issue a token, ms | 63 to 72 | 50 to 62 | 48 to 55 |
| revoke one | 300 to 322 | 83 to 99 | 57 to 85 |
| add a site | 614 to 1,536 | 114 to 128 | 169 to 183 |
| quarantine one | **43 to 61** | 86 to 92 | **109 to 153** |
| draw a zone, which waits for the next picture | 1,174 to 1,439 | 1,124 to 1,350 | 1,065 to 1,392 |

A quarantine got slower: it is now two commits in the directory and one in the sector, and is answered once every node shows it.
We expected the polls and the sites' gossip to be much of an idle node's work. They were about a seventh. The aim of 0.03 cores is far off, and we did not profile the rest.

## The choices

Only the kept options were built, unless a commit is named.

**Any two states can be joined.** An `admit` may cut the log short, and a restore begins a new one, while nodes still have newer copies. A plain state machine would forget a revocation then.
So a fact has a rank that only rises, an act has an id, and each node logs whatever it knows that the log lacks. The same few lines merge backups, restore them, and import earlier releases' data, so a crash in the middle loses nothing.
The price: a note that an `admit` gave up comes back with the node that had it, in its old place in the order. A change of a site that comes back is applied then, unless the site has been changed meanwhile.

**How a sector gets an act.**

| option | why not |
| --- | --- |
| the sector reads the directory | it would no longer be a function of its own log |
| its leader compares the two lists of acts | that needs the watch's newest step, and a quarantine must work while the steps are stuck |
| only its leader copies | the writer needs the second of effect, so it would take one more request between nodes |
| **each copy names the entry before it, and the sector takes it only in turn** (kept) | anybody may copy: the writer does at once, and one replica does what is left |

Entries are numbered by the clock, and not by the log's sequence, which an `admit` uses again.

**How a node knows that it is current.** A record of its own would do, but strangers' guesses at tokens would then write to the log. So a write is confirmed only once most replicas *show* it, and a reader asks most of them.

**Sites are listed by their sectors.** The directory could fold the entries itself. But a home changes with a division, at a place in the sector's log that only the sector knows. So the sector makes each change and lists the outcome.

**The logbook keeps the old log.** It has an entry for each sign-in and refusal, up to 250,000. In the directory, every node would fetch and verify each.

**Guests' standings stay in the mail,** against the design. A final waits for its neighbours' mail, but must never wait for the directory. By that way a quarantine could reach a neighbour after its second was final, with no flag.

**The nodes stay in the roster's note.** A node must know them before it can read any record. Their centres travel in the beats.

**Five replicas come at founding and with `rebalance`,** and not as soon as a fifth node starts: a node holds nothing until an administrator gives it something.

## What failed

The first version (042ede48) wrote the whole copy before it confirmed each change, and every question brought back a page of records. Twenty programs that each redrew a zone of 2,000 corners twenty times make 32 MB.
On an overloaded machine, writes then got 503 until the test gave up. Now a change is appended to the copy, and records are fetched only if the node's own replica does not bring them (ddbb9d27).
The test passed in 110 s, but on a quieter machine, so the two runs do not measure the gain.

We thought that a sector whose nodes restart needed only the directory to be out of the way. With three nodes of six, it still took no scans: a starting node needs most of *all* nodes for the time. With four of seven it does.
Even then, a restarted node that held a replica of the directory showed no pictures of its own, since it waited for all its logs. The test had only sent it scans.

A node used to take no token until it had logged a record. That also made it wait for the cluster's time, which nothing said. Without it, a scan could slip in just before a leap of the clocks
was noticed, and be called `invalid` as early. The simulation's seed 23 found that. A node now waits for the time by name.

## Data centres

A log's replicas go first to the centres that have the fewest of them, and only then by load. With no centres named, that deals the nodes out as before.
On 200 random clusters of three or four centres, no log needed any one centre after a founding, a `rebalance`, a drain or a division. With the nodes listed centre by centre and no centres named, the first log needed one in all 200.
A `move` or a drain that gives a centre a majority is made, with a warning: while a centre is down, there may be no other place.
