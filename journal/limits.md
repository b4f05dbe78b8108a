# What one site may send, and how it is shut out

**Outcome.** Three limits are counted over a site's accepted reports for each second of the reports' own time: how many, how many in one place, and how much text.
With three bounds inside the fusion, the worst inputs that a search has found cost a live node about one core, and leave its pictures on time. Before the limits, one scan stopped the picture for minutes.
Two aims are missed: a node grows by far more than 256 MiB, and one site can still hide vessels.

## The problem

On commit 901194a, 30,000 reports heaped on one vessel took 13 to 30 s a picture. The scan was in the log, so neither revoking the token nor a restart helped.
A limit at the gateway cannot mend that: each node counts for itself, by its own clock, and so cannot tell a flood from an honest backlog.
Only the log can give a verdict that stands.

## What is counted

| option | why not |
| --- | --- |
| reports by the time at which they are logged | a site that sends eight seconds at once after an outage is refused for what was not its fault |
| a sliding window of own time | what is accepted depends on the order of arrival, so the accepted set, fused again in another order, is not accepted again |
| distinct labels in ten seconds | it bounds label churn directly. But the count outlives a checkpoint's replay, so it must be saved, and every replay must know what it held |
| **each whole second of own time** (kept) | two scans can fall in one second, so the limit must be twice a scan |

These were settled by argument. The one that was kept needs no saved state. A resumed sector replays every record of the seconds that are still open, and so counts them again.
Any subset of an accepted set is within the limits, in any order, which the third promise needs.

A new limit takes effect at the first second for which nothing can have been accepted yet, about 3 s ahead. Each second then has one set of limits, and a replay need not know
where in the log they changed. A quarantine cannot wait that long, so it carries its position in the log, and a replay judges each record by what came before it.

**A place** is a square of 1/2048 of a degree, doubled until it spans two of the report's sigmas. A fixed square would let 30,000 ellipses of 100 km through, each overlapping all the rest.
The default of 256 passes 12,000 boats 6 m apart at a sigma of 10 m, and 12 m apart at 50 m.

**A quarantine** refuses new reports at once, and the steps forget the site's tracks at the next second. Our first version had a fault that the checker found under load: after a
release within 10 s, the live step read the still open reports from before the quarantine again, and the forgotten tracks came back (2,700 stale sources in one run).

## The search

`coastpic siege` describes an attack by 18 numbers, such as the size of its heaps, how often its labels change, and how many seconds it sends at once. It runs the attack beside the bay's
600 honest vessels for 14 s, and climbs towards the most processor time in one second, the most memory, or the most honest vessels hidden. Go's own fuzzer follows coverage, and a slow input takes the same branches as a fast one.
These are the added milliseconds of one core, on a busy machine:

| attack found | worst second | mean | what was done | worst second after |
| --- | --- | --- | --- | --- |
| nine seconds of ever new labels, at once | 16,800 | 1,850 | a step hears a site's 24,000 newest labels, and a second accepts no more (it was 36,000) | 1,100 |
| 24,000 tracks that criss-cross at speed | 4,300 | 2,000 | the tracks that only one site holds share a budget in the search for collisions | 870 |
| heaps of 200 on honest vessels, nine seconds at once | 1,600 | 800 | a heap is settled once, and not after each merge | 790 |
| new labels in 500 scans a second, nine seconds at once | 1,500 | 690 | nothing: it is the worst that is known | |

We had expected heaps to be the worst. Once the crowd was limited they came only third, and the first two were in places that we had thought bounded. The tracker capped the tracks that it *kept*,
but not those that it *heard*. The watch capped each vessel's neighbours at 1,024, which is 24 million pairs. Those false collisions also filled the 20,000 conditions that the watch follows,
and a real collision then raised no alert. No attack, of over 400, made a step panic.

## On a live cluster

Three nodes of four threads each, on one busy machine, with the bay's load. The attack ran for the last minute, at its full allowance. One run each; the full coast was not tried.

| attack | picture, worst | honest reports refused | cores a node | peak memory of a node |
| --- | --- | --- | --- | --- |
| none | 0.3 s | 0 | 0.2 | 420 MiB |
| heaps, before they were settled once | 3.5 s | 0 | 1.1 | 870 MiB |
| heaps (`time`) | 0.9 s | 0 | 0.7 | 840 MiB |
| 23,000 false tracks, new each second (`memory`) | 1.1 s | 0 | 1.1 | 1,840 MiB |
| the same in 500 scans a second, nine seconds at once (`churn`) | 0.8 s | 0 | 1.1 | 1,710 MiB |

The cores are means that include some calm seconds. With three such clusters at once, and the machine several times overloaded, both attacks put the pictures 15 s or more behind. No honest report was refused then either.

Later `memory` ran for a minute beside the plain full coast, on four cores a node (b0126a4). The worst picture took 0.67 s and no honest report was refused, but a node grew from 1.7 GiB to between 3.0 and 3.3.
The live heap grew by about 620 MB: 100 in pictures kept for readers, 110 in stored tracks, 90 in vessels, 160 in open reports with their names and ledger, and 70 in history's writer. No one saving would come near the limit.
[The floods of a stranger, a viewer and a site](bugs/A-25-floods-beside-the-coast.md) were later run in turn beside the full coast, and grew a node by 3.5 GiB in all. Most of them now give way to the steps.

## What is still missed

- **Memory.** A site at its allowance has twice the tracks of the whole coast, and each stage pays for them. Offline the sector holds up to 190 MiB more. A node also keeps its recent steps for readers, and
  the stored tracks of its open stretch (600 MB under `memory`, in the overloaded run, most of it for vessels that last a second), and the collector doubles all that. To meet 256 MiB, a site's allowance would have to be below what the contract promises,
  or those stages much leaner. An administrator who knows the sites should set their limits near what they send.
- **Hidden vessels.** `coastpic siege --attack hidden --seed 14` made up to 34 of the bay's 600 vessels merge with their honest neighbours in revision 0, for five seconds. With `--for 30` the most was 50. The attacker claims a sigma of 2 m
  on top of real vessels. We thought that the audit then inflated every honest site. It was association: the heap made itself the middle source of each group,
  which blurred the group until it merged with its neighbours. Since a site's labels share one say (1e1c579), seeds 14 and 15 hide 0 and 1 in 30 s.
- Late and invalid reports are logged and kept in history, bounded only by the gateway's 30,000 a second at each node.

## A feed of 200,000 vessels

The bound of 24,000 labels also dropped honest vessels: a slow feed of 30,000 had all its reports accepted, and 24,000 shown.

| option | why not |
| --- | --- |
| no bound | a receiver at its allowance could hold nine million moored tracks |
| count every site's labels | a radar that renumbers 12,000 tracks in each scan would be refused within 17 s |
| a lease for each label | the verdicts depend on the order of arrival, and each snapshot must copy the table |
| **a receiver's different MMSIs in each fixed six minutes** (kept) | the list only grows, so snapshots share it, and a replay gets the same verdicts. Those refused may differ from one period to the next |

These were settled by argument. The tracker keeps a last bound of 300,000, and a site that reaches it is `suspect`. From 24,000 tracks, a label that had one report and has ended is forgotten at once.
In one run each on a busy machine, `churn` then costs 3.9 core-seconds a second, where c3c00e42 takes 2.4. But `memory` costs 15 in place of 1.8, since 248,000 of its false tracks are now shown.

Of 210,000 vessels, 200,000 were accepted and shown, and 10,000 refused. Offline, ten seconds took 78 core-seconds and 3.8 GiB. One live node, on five busy cores, showed them all, but fell 44 s behind in 72 s and grew to 6.7 GiB.
So a hostile receiver can now do the same. The default was later [lowered to 50,000](bugs/K-21-a-receiver-overloads-its-sector.md).

The search for neighbours had a silent bound too. It stopped after 192 entries, from the south-west, so in a marina of 1,296 boats 15 m apart, 136 had no track. It now keeps those nearest in longitude in each strip, and all are shown.
The other bounds on the work of association leave a source in a group of its own, and drop none.
