**Superseded** by [sectors](../sectors.md). The last commit with this mechanism is 901194a.

# Seams: one id in two regions, lost copies, and one identity accepted twice

Three wrong answers were known, all where regions meet. Figures are from one shared, busy machine.

## One id in two regions, with no fault

We printed both tracks whenever an id showed twice. We had guessed that it was always one vessel on a seam. On `coast` it never was: in seeds 1 to 6
it happened three times, and the two tracks were 5 to 16 km apart.

| cause | what was done |
| --- | --- |
| A vessel in a margin is remembered by both regions. It ends, and within the 11 s that revision 0 looks back, two of its labels go to a new vessel in each. Two labels carried a name any distance. | No name leaps more than half the margin. Any two heirs are then heard by both regions. |
| A new id is a hash of a label and its first time. A label born in a margin, and reused out of the neighbour's hearing, founded the same id in both. We reasoned this one out, and a test bore it out. | A label that has leapt founds its id with its new region in the hash. |
| On a seam, the regions group a vessel's reports differently, and each finds the sharpest on its own side. | Courses, below. |

With these, revision 0's false tracks on `antimeridian` fell from 0.22% to 0.15% (mean of seeds 1 to 8).

The scorer's few *unknown sources* were another bug, though we first blamed the scorer's short memory, and lengthened it to no effect. A vessel sails
out of the margin, and its last broadcast outlasts its radar tracks. That looked like a false broadcast, so a dark vessel 2 km behind was given its MMSI.

## Who shows a vessel

Any rule that two regions work out apart will differ when their inputs do. So one of them decides, and logs the decision in both: every 3 s, the region
that shows a vessel near a seam lays down its course from 15 s ahead. That is the soonest at which revision 0 can rely on what a final found.

We ran `antimeridian`, `bay`, `wrong-all` and `bay+foreign` in regions of one or two sites, seeds 1 to 3: 1.26 million track-seconds in revision 0. A
scratch patch to `offline` delayed every copy by 30 ms, as a live cluster does, or dropped each region's copies for 3 s in every 30.

| ids shown twice, in revision 0 / the final | no fault | copies delayed | copies dropped |
| --- | --- | --- | --- |
| the sharpest report decides (`76388d2`) | 13 / 2 | not totalled | 764 / 183 |
| and no leaps | 11 / 2 | 18 / 2 | 762 / 183 |
| and courses (`4337fb6`) | 2 / 0 | 3 / 0 | 98 / 40 |
| and no further than 100 m outside the region, by the sharpest report | 1 / 0 | 2 / 0 | 271 / 45 |
| the same, by the fused place (`e0d109d`, kept) | not run | not run | 97 / 40 |

The last two rows include other changes to fusion. The 100 m is for consoles: a view asks only the regions that it overlaps.

**It is not impossible yet.** An id has no course for its first 18 s, and every id is that young when a run begins. And a course belongs to an id. Where the regions
name one vessel differently it can be shown by both or by neither, under the two ids, and courses did not make that rarer. With no fault, track-seconds whose sources
two regions shared went from 8 / 2 to 7 / 1, and gaps in an id as it changed region from 2 / 0 to 5 / 4. Letting a vessel follow the course of a former id did not help the one case that we tried it on.
On `coast`, seeds 1 to 8 (12.6 million track-seconds in revision 0), no id now shows twice. One moored vessel showed under two ids for 2 s, and three young tracks
went missing for 1 or 2 s as they crossed, all in revision 0.

## Courses through an outage

At the full coast's load, every run with overlapping faults showed some ids twice in a final: 161 in seven runs. We had put that down to lost copies.
**The courses themselves were the cause.** Small live clusters did not show it at all, so we made a model: real regions fed from a queue of events, with
1,400 vessels in eight regions and an outage every 70 s. For 25 s after each, 40% of scans are lost and the rest are up to 10 s late, copies are delayed and 15% lost,
and each region's finals are computed 5 to 25 s late. Switching those losses on one at a time gave, in 1.2 million final track-seconds (seeds 1 to 4):

| what is lost | nothing | copies | handovers | both |
| --- | --- | --- | --- | --- |
| ids shown twice | 0 | 0 | 122 | 117 |

A region followed its own courses whether or not its neighbour had got them. The neighbour went by an older course, or by the reports, and so had the vessel cross at another second.
As many seconds went missing as were doubled, which no check had counted.

We then let regions return at different times, and added *long* outages, of 10 to 25 s with 75% of scans lost afterwards, which end every track.

| in finals | outages of 4 to 16 s: ids twice, vessels twice, seconds missing at a crossing | long outages: the same | and their changes of id |
| --- | --- | --- | --- |
| before (`e841624`) | 123, 136, 111 | 133, 151, 344 | 9,415 |
| a region follows its course only once it has logged a **receipt**, after the neighbour's confirmation | 20, 23, 8 | 30, 45, 270 | 9,418 |
| and a course that is not renewed holds for 60 s, not 9 | 1, 4, 5 | 16, 37, 271 | 9,415 |
| and a new id takes a first course from the report that founded it (not kept) | 1, 4, 28 | 20, 103, 309 | 9,416 |
| instead, **names and courses outlast a silence** of 90 s (`9525cf4`) | 0, 3, 1 | 0, 7, 183 | 2,729 |

With no fault it reads 0, 1, 0 and 625, before and after. Most of the long outages' missing seconds are the outage itself. In revision 0, which cannot wait for a handover that is slow, ids
twice fell from 162 to 5 and from 184 to 9. Six scenarios on twelve seeds scored the same as before, but for four rows that got slightly better.

The first course was our wrong guess. Regions that have lost copies found one vessel from different reports, under two ids, and each then kept to its own for much longer than the reports would have.
What helped was to have no new ids: after an outage the sites come back with the same labels, so the vessel takes its old name, and its course with it. Operators want that anyway.

### The receipt that never comes

We had reckoned a stall between a handover and its receipt to be rare. The next fault check on a live cluster found it in both of that run's long stalls, and a double that lasted 31 s.
A record that is under way when a majority is lost can commit long afterwards. So the model now loses the last receipts before **every** outage, which is the worst case.

| in finals, with those receipts lost | 4 to 16 s: ids twice, vessels twice | long outages: the same |
| --- | --- | --- |
| `9525cf4`: a fresh course every 3 s | 144, 147 | 167, 172 |
| a new course only when the vessel is 50 m from the last | 58, 61 | 67, 72 |
| only when the last would show it 50 m outside a region | 36, 36 | not run |
| **never while the course decides,** which it does up to 100 m outside a region | 2, 2 | 42, 23 |
| the same, up to **300 m** (kept) | 1, 1 | 1, 20 |
| the same, up to 600 m | 0, 0 | 1, 20 |

Changing a course less often helped less than we expected, since each change is then larger. Only not changing it does. The price is that a vessel which turns is shown by the wrong region for longer,
so a box now also chooses the regions within 300 m of it. The 20 are vessels that the two regions name differently after a long outage; with fresh courses and no lost receipt they were 7.

A sweep without faults then found that we had broken corners: on 3 of 14 seeds of `antimeridian` an id was doubled for 16 s or more. A course that is never changed can run far from its vessel, and was sent only to
the regions that heard the *course*. It now goes to those that hear the vessel. On seeds 1 to 24 (3.0 million track-seconds) no final doubles an id, and revision 0 does so three times.

**Long outages still leave doubles.** On `antimeridian`, seeds 1 to 24, the model's 72 long outages leave 11 ids and 59 vessels twice in 2.7 million final track-seconds, and its short ones 3 and 6 (at `64b3b14`).
Live clusters showed [three ways](../bugs-found.md) in which two regions come to name a vessel differently, and two are mended. In the third, names swap while handovers are under way. Three lines in `adopt` cured that run's replay,
by letting no vessel take back a name that it gave up within 20 s, but took the model's 59 only to 56. They are not in. [Courses now belong to labels](courses.md), not to ids.

**It is still not impossible.** Two logs cannot be written to together, so a fault must cost a double, a gap or a wait. We weighed two designs that rule doubles out, and built neither:

| design | why not |
| --- | --- |
| A final waits until each neighbour has said that it owes nothing more | Exact in the model, where it read 0, 3, 0. But the word takes two synced writes, within the half second between `late` and the final. On busy machines finals would be late with no fault, and one slow region would hold up the coast |
| Only the holder of an id shows it, until it gives it away | A lost message then leaves a vessel out of the picture, or doubles it under a new id. A double under one id is the only one that a console can mend |

## Lost copies

| option | verdict |
| --- | --- |
| The gateway keeps trying after it has answered | It does nothing when the gateway is what died. |
| Replicas log every copy again | It doubles the margins' share of the log. |
| The neighbour's final waits for the home region | One region's outage would stop its neighbours' finals. |
| **The home region's leader asks the neighbour's ledger what it lacks, and sends only that** | No write without a fault. Where the neighbour is on the same node, no message either. |

In `coastpic faults --clusters 2 --faults 30`, seeds 1 and 2, the copies that never reached a neighbour were 270 and 854 before, and in two runs after, 0 and 242, then 11 and 39.
We expect those that are left to be from outages that last until the final is due, but did not trace them. Ids shown twice went from 3 and 6 to 2 and 0, then 0 and 0, all in revision 0.
We did not repeat the full coast's fault runs, where there had been hundreds.

## One identity, two regions

| option | why not |
| --- | --- |
| Log each identity's claim in one log for its site, before its home | Exact, but a third synced write in a row, where two already take 67 to 80 ms of the 100 allowed at p99. It also needs a new kind of record in history. Not built. |
| Log the claim beside the report, and withdraw the loser | An `accepted` in the log would no longer be final. |
| The gateway reads the other regions' ledgers | Two rivals sent at once both find nothing. |
| Do not wait for the copies, to make room for the claim | Revision 0 could then lack an acknowledged report. |
| **A majority vote in memory, backed by the ledgers** | Kept. |

The voters are the nodes that hold the site's own region. A claim only routes: a rival goes to the first claimant's region, whose log says `conflict`, or `retry`
if the first is not there yet. So a claim whose report is lost never makes a false verdict. `coastpic fuse` uses the same register with one voter, and is exact.
[The promises](../../docs/promises.md) list what remains live.

At first a restarted node did not vote on older scans until all its replicas were current. With a second node down, that made reports late: 14,186 against 5,309 in
the overlapping kills. Now any voter that has read its logs as far as the restart will do, and the same faults gave 6,354 against 4,183 without claims. These runs vary a lot, but we do not claim that it is free.

With the vote and the repair switched off, the checker's moved repeats were accepted twice 61 times in 61 faults; with them, never. On a sixth of the coast
(16,000 reports a second, three nodes and the load on four cores, seeds 1 to 3, 25 s each):

| | without | with |
| --- | --- | --- |
| acknowledgement, median, ms | 8, 7, 8 | 8, 8, 9 |
| p99 of about 1,000, ms | 134, 40, 45 | 47, 49, 62 |
| cores, busiest node | 0.36, 0.35, 0.34 | 0.38, 0.35, 0.37 |
