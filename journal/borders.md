# Borders and divisions

**Outcome.** Sectors speak only by mail. Each fuses the reports within 2 km of its waters, and shows the ids whose titles name its regions.
A sector divides by a fork where a file of history ends. [docs/sectors.md](../docs/sectors.md) says how both work.

## The problem

Ten coasts are too much for one fusion, so some borders remain. The first design had ten mechanisms at each, and still showed ids twice
([superseded](README.md#superseded)). Its regions tried to *agree*, and two logs cannot be written together.
Here nothing is agreed. An id is a token that one sector holds, and all that mail can do is to pass it on.

## Who shows a vessel

The simple answer is position: both sectors have the same reports, so let each show what lies in its waters. We ran that against titles, offline, on `borders`
with seeds 21 to 28. It is this code with no titles, no notices and one mint. As a control, the same lines were drawn through a coast of one sector.
A crossing is a true vessel's, watched for 20 s before and after, so the tracker's own slips count. The figures are revision 0's, and the final's in brackets.

| | crossings | lost their id | doubled or dropped | an id twice |
| --- | --- | --- | --- | --- |
| `borders`: position | 461 | 144 (144) | 1 (2) | 1 (0) |
| **titles** | 461 | **0 (0)** | **0 (0)** | **0 (0)** |
| no border | 461 | 0 (0) | 0 (0) | 0 (0) |
| `+real+makes`: position | 467 | 139 (138) | 99 (81) | 127 (142) |
| **titles** | 468 | **16 (16)** | **65 (54)** | **0 (0)** |
| no border | 468 | 15 (11) | 45 (46) | 0 (0) |

By position, a vessel that was born far from the border has another id on the other side, and the two estimates straddle the line now and then.

The targets were 99% kept and 1% doubled or dropped. **With real hulls and labels they are missed, with or without a border.** The border adds 0.2 to 2 points to the lost ids
(twelve other seeds gave 33 of 688, against 19 of 692), and 1 to 4 to the doubles and drops. In the cases that we traced, two vessels lay side by side, and either the
two sectors' trackers had grouped them differently, or the owner's live memory had another id than its final. Both show when the vessel changes hands.

## The choices in the mail

These were made by reasoning, and `internal/sector/border_test.go` holds them.

- **Only the final memory reads notices.** The live one obeys the titles of the newest final. So there is one state, and it depends on what the log holds and not on its order.
  The price is a lead of 16 s: a live step can be 15 s ahead of the final that it read. So a vessel is given away on where it *will* be.
- **A title names a region, not a sector.** Regions never change. So a sector needs to know nothing of its neighbours but its own box, and a fork hands nothing over.
- **Exactly once is "at least once, and known by identity",** as for sites. We began to design a cursor for each sender in the recipient's state. But a replay starts before
  its checkpoint, so the cursor would need a history of its own, and a fork would need to split it. A report's identity needs neither.
- **Mail over 15 s old is given up.** The design had all of it delivered. After an hour's outage that would replay an hour of history, in front of the fresh mail, to merge nothing.
  The reports are safe in their home, and each notice repeats what still holds.
- **Each sector mixes its own number into new ids.** With the same reports, both would otherwise make the same id, and both could show it before either had heard from the other.
- **Notes go to every sector,** as zones do. Mailing them with the title would have put the live watch into the finals' mail.

With the default borders, 1.1% of the reports of `three-coasts` are mailed, and 1.9% of those of `ten-coasts`. History keeps mail in its files' metadata, not in columns,
at about 120 bytes a report against 30. That is tolerable at this share, and wasteful in a strait. Compressing the mail apart saved only 12%.

## The fork

A division is an act with a time on the half minute. The first record at that time is the first that the halves do not share, and it also begins a new file.
So the new half's history is simply the whole's up to there, and its own afterwards. Recovery, old pictures, exports and backups needed no case of their own.

- **Rejected: growing the new sector by mail,** and then giving it every vessel. No picture would pause. But it would take two minutes to learn the repeats,
  lose what was learned about the sites, and keep ids only as well as any crossing does.
- **A node that holds both halves copies the state in memory.** We first left that out, as a second path that other nodes cannot use. But at the full coast, on three nodes of a busy machine,
  the new half then took 30 s to show a picture: 5 s until the file was closed, 4 s to read it, and the rest to catch up. With the copy it was current after 0.3 s.
  On nodes of its own it took the long way, until sectors came to [divide in place](dividing-in-place.md).
- **The new log is made before the act.** At first it was made at the fork, to begin at the right sequence. But a new log needs all three of its nodes, so one node down
  at that moment would have stopped half the coast. Now it is numbered from 1, and read with an offset.

## On live clusters

`coastpic faults --scenario borders`, with the checker, on one machine whose load average was 90 to 400 on 32 cores. So the delays say little. Figures are revision 0's (the final's).
A crossing is judged only if its vessel was shown at both ends of its 40 s, which leaves few around an outage.

| run | crossings | lost their id | doubled or dropped | an id twice |
| --- | --- | --- | --- | --- |
| three sectors on nine nodes, 11 minutes without a fault | 158 (155) | 0 (0) | 0 (0) | 0 |
| the same, under 45 faults of the usual kinds, outages among them | 81 (97) | 0 (0) | 9 (10) | 0 |
| the same, with all of one sector's nodes lost six times, in two runs | 17 (26) | 0 (2) | 4 (7) | 0 |
| three nodes, with seven divisions, and kills or a partition at five of them, in two runs | 70 (72) | 0 (0) | 1 (1) | 0 |

- Every final that was served equalled its recomputation from the reports and the mail. In the first run, one source in 38 million broke *each revision holds what was acknowledged*, in a revision 4.
  So did 75 in a run of the full coast, far from any border, after its sites had stopped. Those we traced: a coasting track listed an old report of a label that had since moved to another track. That was the tracker's, and db2b4f1 addresses it. These runs are from before that.
- The doubles and drops that we looked at lasted 1 to 8 s.
- While a sector's nodes were killed or cut off, consoles had the other sectors' pictures in time. When they were frozen, those consoles that had been connected to them were late by the time that it takes to move, about 2.5 s.
- The full coast was divided under its whole load and the checker twice, with no acknowledged report lost, no version going back and no id twice. With the copy in memory, no picture was skipped and no timely report refused.
  One id changed without `was`, in 2.2 million tracks of revision 0. The checker does not count changes with `was`; `TestADivisionRenamesNoVesselAndForgetsNoReport` allows none.

We ran them again at 980a0a3, and the fourth row at ac3f3de, with a load average of 25 to 150. All 18 rows of safety were kept in each.

| run | crossings | lost their id | doubled or dropped | an id twice |
| --- | --- | --- | --- | --- |
| three sectors on nine nodes, no fault, in 40 spells of 30 s | 307 (303) | 0 (0) | 0 (0) | 0 |
| the same, under 40 faults | 65 (80) | 0 (0) | 4 (10) | 0 |
| the same, with all of one sector's nodes lost six times | 35 (50) | 1 (1) | 13 (24) | 0 |
| that again | 23 (48) | 0 (0) | 8 (10) | 0 |
| five nodes, with seven divisions | 46 (43) | 0 (0) | 0 (2) | 0 |

While a sector was down, another's picture was late at a console in 4 cases of 412, in each of the two runs. We take those for consoles moving off frozen nodes, as above, but did not trace them.

## Wrong guesses and bugs

- A band of 25 m in which both sectors may take a new vessel, so that one moored on the line is not left to neither, doubled vessels at birth. The two estimates differ by far less, and 5 m is enough.
- A vessel that was being given away counted as already foreign, and so took the neighbour's younger id, while the neighbour took the older. Both then hid it for 13 s. Only real hulls and labels brought that out.
- The list of a sector's sites lost its guests in one place where a memory names sites by their places. An upgrade at a border would have handed over wrong labels.
- New rules that began from an old handover did not know of the ids given away since, and showed them beside the neighbour for seconds. We thought of logging each gift in the giver's own log first,
  which costs a write a second for ever. Instead a handover lists the ids near a border, and new rules that have missed a final drop those. A rolling upgrade misses none.
- `/readyz` wanted every sector to be running, so one that was down would have taken every node out of a load balancer.
- A node served only while it heard most of the cluster. With five of nine down, a sector that had all its own nodes stopped for 7.7 s, and so would either of two sectors on six nodes if the other failed.
  Now most replicas of its own log are enough.
